package tideline.client;

/** The change feed has ended before the end that its request set. */
public final class FeedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public enum Kind {
    /** No archiver has served the feed in time. A later call may succeed. */
    UNAVAILABLE,
    /** The archive lacks transactions after the cursor. */
    OUT_OF_RANGE,
    /** The request or the certificate is not valid. */
    REFUSED,
  }

  private final Kind kind;

  FeedException(Kind kind, String message) {
    super(message);
    this.kind = kind;
  }

  public Kind getKind() {
    return kind;
  }
}
