package tideline.client;

/**
 * Permits one resend of a refused request per confirmation, so that a backlog uses only spare capacity. A backlog that
 * keeps growing is the surplus of an overload, and ends.
 */
final class ResendPacer {
  /** So few requests are no backlog. */
  private static final int MAX_EXEMPT_REQUEST_COUNT = 256;

  private static final int MAX_CREDIT = 1024;
  /** Resends pause while more than a fifth of the sends are refused. */
  private static final int REFUSAL_COST = 4;
  // An interval in which the backlog grows counts 1, or LARGE_GROWTH_WEIGHT if the backlog is large. An overload begins
  // once the count exceeds MAX_GROWTH_COUNT, which takes 3 to 12 s, and a request has waited for LONG_WAIT_MS. It ends
  // after OVERLOAD_HOLD_MS without a refusal.
  private static final double GROWTH_INTERVAL_MS = 250;
  private static final int LARGE_GROWTH_WEIGHT = 4;
  private static final int MAX_GROWTH_COUNT = 48;
  private static final double LONG_WAIT_MS = 2000;
  private static final double OVERLOAD_HOLD_MS = 500;
  // A pause of the refusals may not have been its end, so for this long after an overload, growth for 0.5 s renews it.
  private static final double RENEWAL_MS = 3000;
  /** A shorter wait for the stream is normal between two writes. */
  private static final int MAX_OVERLOAD_QUEUE_DELAY_MS = 50;
  /** With such a budget, the caller prefers to wait in an overload too. */
  private static final int MIN_UNLIMITED_BUDGET = 1_000_000;

  private final int resendBudget;
  private int credit = MAX_CREDIT;
  // Confirmations since the last refusal. Each permits one more request in flight without credit.
  private long windowGrowth;
  // Since the backlog began: the most unfinished requests, the confirmations, and the count of growth.
  private int peakCount;
  private long confirmationCount;
  private int growthCount;
  private boolean hasLongWait;
  private double nextGrowthTime = Double.NEGATIVE_INFINITY;
  private double holdEnd = Double.NEGATIVE_INFINITY;
  private double renewalEnd = Double.NEGATIVE_INFINITY;

  ResendPacer(int resendBudget) {
    this.resendBudget = resendBudget;
  }

  private boolean isOverloaded(double now) {
    return growthCount > MAX_GROWTH_COUNT && hasLongWait && now < holdEnd;
  }

  /** Returns whether the request has had no effect, and a resend would probably be refused or time out. */
  boolean checkLateness(Request request, double now) {
    hasLongWait |= now - request.startTime >= LONG_WAIT_MS;
    return request.abortCount == request.sendCount
        && (isOverloaded(now) || request.deadline - now < Math.min(1000, (request.deadline - request.startTime) / 4));
  }

  /** Returns whether a request that has had no effect, and waits for the stream, must end. */
  boolean checkQueueLateness(Request request, double now) {
    hasLongWait |= now < holdEnd && now - request.startTime >= LONG_WAIT_MS;
    return isOverloaded(now) && now - request.startTime >= MAX_OVERLOAD_QUEUE_DELAY_MS;
  }

  boolean exceedsBudget(int waitingCount, int unfinishedCount, double now) {
    return (waitingCount >= resendBudget || isOverloaded(now)) && unfinishedCount > MAX_EXEMPT_REQUEST_COUNT;
  }

  void recordConfirmation() {
    confirmationCount++;
    windowGrowth++;
    credit = Math.min(credit + 1, MAX_CREDIT);
  }

  void recordRefusal(int waitingCount, int unfinishedCount, double now) {
    credit = Math.max(credit - REFUSAL_COST, -MAX_CREDIT);
    windowGrowth = 0;
    boolean hasBacklog = waitingCount > MAX_EXEMPT_REQUEST_COUNT;
    if (isOverloaded(now)) {
      renewalEnd = now + RENEWAL_MS;
    } else if (!hasBacklog || now >= holdEnd) {
      peakCount = 0;
      confirmationCount = 0;
      hasLongWait = now < renewalEnd;
      growthCount = hasLongWait ? MAX_GROWTH_COUNT - 2 * LARGE_GROWTH_WEIGHT : 0;
    }
    holdEnd = now + OVERLOAD_HOLD_MS;
    // A caller that bounds its unfinished requests sets no new peak, which hides growth near the budget.
    boolean isGrowing = unfinishedCount > peakCount || waitingCount >= resendBudget / 2;
    // Without any confirmation, it is an outage, whose backlog waits.
    if (!hasBacklog || !isGrowing || confirmationCount == 0 || resendBudget >= MIN_UNLIMITED_BUDGET)
      return;
    peakCount = unfinishedCount;
    if (now < nextGrowthTime)
      return;
    nextGrowthTime = now + GROWTH_INTERVAL_MS;
    // The backlog of one slow shard or node is small beside the confirmations, and waits longer.
    growthCount += 2L * waitingCount >= Math.min(confirmationCount, resendBudget) ? LARGE_GROWTH_WEIGHT : 1;
  }

  boolean permitResend(int inFlightCount) {
    if (credit <= 0)
      return inFlightCount < MAX_EXEMPT_REQUEST_COUNT + windowGrowth;
    credit--;
    return true;
  }
}
