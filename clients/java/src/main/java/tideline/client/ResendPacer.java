package tideline.client;

/** Permits one resend of a refused request per confirmation, so that a backlog uses only spare capacity. */
final class ResendPacer {
  /** So few requests are no backlog. */
  static final int MAX_EXEMPT_REQUEST_COUNT = 256;

  private static final int MAX_CREDIT = 1024;
  /** Resends pause while more than about 3% of the sends are refused. */
  private static final int REFUSAL_COST = 32;

  private int credit = MAX_CREDIT;

  /** Returns whether the request has had no effect, and a resend would probably execute but time out. */
  static boolean isResendLate(Request request, double now) {
    return request.abortCount == request.sendCount
        && request.deadline - now < Math.min(1000, (request.deadline - request.startTime) / 4);
  }

  void recordConfirmation() {
    credit = Math.min(credit + 1, MAX_CREDIT);
  }

  void recordRefusal() {
    credit = Math.max(credit - REFUSAL_COST, -MAX_CREDIT);
  }

  boolean permitResend(int inFlightCount) {
    if (credit <= 0)
      return inFlightCount < MAX_EXEMPT_REQUEST_COUNT;
    credit--;
    return true;
  }
}
