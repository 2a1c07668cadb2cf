package tideline.client;

/** The request id may have committed, so a handler of {@link FailedException} does not catch this. */
public final class UnsettledException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final transient Result.Unsettled result;

  UnsettledException(Result.Unsettled result) {
    super("the request id may have committed: " + result);
    this.result = result;
  }

  public Result.Unsettled getResult() {
    return result;
  }
}
