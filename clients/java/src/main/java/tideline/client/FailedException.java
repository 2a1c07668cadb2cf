package tideline.client;

/** The request certainly had no effect. */
public final class FailedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final transient Result.Failure result;

  FailedException(Result.Failure result) {
    super(result.toString());
    this.result = result;
  }

  public Result.Failure getResult() {
    return result;
  }
}
