import type { Request } from "./request";

/** So few requests are no backlog. */
const MAX_EXEMPT_REQUEST_COUNT = 256;
const MAX_CREDIT = 1024;
/** Resends pause while more than a fifth of the sends are refused. */
const REFUSAL_COST = 4;
/**
 * An interval in which the backlog grows counts 1, or LARGE_GROWTH_WEIGHT if the backlog is large. An overload begins
 * once the count exceeds MAX_GROWTH_COUNT, which takes 3 to 12 s, and a request has waited for LONG_WAIT_MS. It ends
 * after OVERLOAD_HOLD_MS without a refusal.
 */
const GROWTH_INTERVAL_MS = 250;
const LARGE_GROWTH_WEIGHT = 4;
const MAX_GROWTH_COUNT = 48;
const LONG_WAIT_MS = 2000;
const OVERLOAD_HOLD_MS = 500;
/**
 * A pause of the refusals may not have been its end, so for this long after an overload, growth for 0.5 s renews it.
 */
const RENEWAL_MS = 3000;
/** A shorter wait for the stream is normal between two writes. */
const MAX_OVERLOAD_QUEUE_DELAY_MS = 50;
/** With such a budget, the caller prefers to wait in an overload too. */
const MIN_UNLIMITED_BUDGET = 1_000_000;

/**
 * Permits one resend of a refused request per confirmation, so that a backlog uses only spare capacity. A backlog that
 * keeps growing is the surplus of an overload, and ends.
 */
export class ResendPacer {
  #credit = MAX_CREDIT;
  /** Confirmations since the last refusal. Each permits one more request in flight without credit. */
  #windowGrowth = 0;
  /** Since the backlog began: the most unfinished requests, the confirmations, and the count of growth. */
  #peakCount = 0;
  #confirmationCount = 0;
  #growthCount = 0;
  #hasLongWait = false;
  #nextGrowthTime = -Infinity;
  #holdEnd = -Infinity;
  #renewalEnd = -Infinity;

  constructor(private readonly resendBudget: number) {}

  #isOverloaded(now: number): boolean {
    return this.#growthCount > MAX_GROWTH_COUNT && this.#hasLongWait && now < this.#holdEnd;
  }

  /** Returns whether `request` has had no effect, and a resend would probably be refused or time out. */
  checkLateness({ abortCount, sendCount, startTime, deadline }: Request, now: number): boolean {
    if (abortCount !== sendCount) return false;
    this.#hasLongWait ||= now - startTime >= LONG_WAIT_MS;
    return this.#isOverloaded(now) || deadline - now < Math.min(1000, (deadline - startTime) / 4);
  }

  /** Returns whether a request that has had no effect, and waits for the stream, must end. */
  checkQueueLateness({ startTime }: Request, now: number): boolean {
    this.#hasLongWait ||= now < this.#holdEnd && now - startTime >= LONG_WAIT_MS;
    return this.#isOverloaded(now) && now - startTime >= MAX_OVERLOAD_QUEUE_DELAY_MS;
  }

  exceedsBudget(waitingCount: number, unfinishedCount: number, now: number): boolean {
    return (waitingCount >= this.resendBudget || this.#isOverloaded(now)) && unfinishedCount > MAX_EXEMPT_REQUEST_COUNT;
  }

  recordConfirmation(): void {
    this.#confirmationCount++;
    this.#windowGrowth++;
    this.#credit = Math.min(this.#credit + 1, MAX_CREDIT);
  }

  recordRefusal(waitingCount: number, unfinishedCount: number, now: number): void {
    this.#credit = Math.max(this.#credit - REFUSAL_COST, -MAX_CREDIT);
    this.#windowGrowth = 0;
    const hasBacklog = waitingCount > MAX_EXEMPT_REQUEST_COUNT;
    if (this.#isOverloaded(now)) {
      this.#renewalEnd = now + RENEWAL_MS;
    } else if (!hasBacklog || now >= this.#holdEnd) {
      this.#peakCount = 0;
      this.#confirmationCount = 0;
      this.#hasLongWait = now < this.#renewalEnd;
      this.#growthCount = this.#hasLongWait ? MAX_GROWTH_COUNT - 2 * LARGE_GROWTH_WEIGHT : 0;
    }
    this.#holdEnd = now + OVERLOAD_HOLD_MS;
    // A caller that bounds its unfinished requests sets no new peak, which hides growth near the budget.
    const isGrowing = unfinishedCount > this.#peakCount || waitingCount >= this.resendBudget / 2;
    // Without any confirmation, it is an outage, whose backlog waits.
    if (!hasBacklog || !isGrowing || this.#confirmationCount === 0 || this.resendBudget >= MIN_UNLIMITED_BUDGET) return;
    this.#peakCount = unfinishedCount;
    if (now < this.#nextGrowthTime) return;
    this.#nextGrowthTime = now + GROWTH_INTERVAL_MS;
    // The backlog of one slow shard or node is small beside the confirmations, and waits longer.
    const isLarge = 2 * waitingCount >= Math.min(this.#confirmationCount, this.resendBudget);
    this.#growthCount += isLarge ? LARGE_GROWTH_WEIGHT : 1;
  }

  permitResend(inFlightCount: number): boolean {
    if (this.#credit <= 0) return inFlightCount < MAX_EXEMPT_REQUEST_COUNT + this.#windowGrowth;
    this.#credit--;
    return true;
  }
}
