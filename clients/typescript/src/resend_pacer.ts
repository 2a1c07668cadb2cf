import type { Request } from "./request";

/** So few requests are no backlog. */
export const MAX_EXEMPT_REQUEST_COUNT = 256;
const MAX_CREDIT = 1024;
/** Resends pause while more than about 3% of the sends are refused. */
const REFUSAL_COST = 32;

/** Returns whether `request` has had no effect, and a resend would probably execute but time out. */
export function isResendLate({ abortCount, sendCount, startTime, deadline }: Request, now: number): boolean {
  return abortCount === sendCount && deadline - now < Math.min(1000, (deadline - startTime) / 4);
}

/** Permits one resend of a refused request per confirmation, so that a backlog uses only spare capacity. */
export class ResendPacer {
  #credit = MAX_CREDIT;

  recordConfirmation(): void {
    this.#credit = Math.min(this.#credit + 1, MAX_CREDIT);
  }

  recordRefusal(): void {
    this.#credit = Math.max(this.#credit - REFUSAL_COST, -MAX_CREDIT);
  }

  permitResend(inFlightCount: number): boolean {
    if (this.#credit <= 0) return inFlightCount < MAX_EXEMPT_REQUEST_COUNT;
    this.#credit--;
    return true;
  }
}
