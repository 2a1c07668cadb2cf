import Long from "long";
import { Writer } from "protobufjs/minimal";
import { api } from "./api";
import { type Endpoint, type EndpointSet, type FeedTargets, IDLE_TIMEOUTS, isProbeTag } from "./endpoints";
import type { Request } from "./request";
import { ResendPacer } from "./resend_pacer";
import { decodeAnswer, decodeBytes, EMPTY_BYTES, isExecuted, type Result, type SnapshotResult } from "./result";

const { AbortReason, Outcome } = api;
const { Mode } = api.ReadOptions;

/** A node accepts messages of 16 MiB. The remainder is for the fields that each send adds. */
const MAX_REQUEST_BYTES = (16 << 20) - 2048;
/** A batch is larger only if it has a single request. */
const MAX_BATCH_BYTES = 1 << 20;
const MAX_BATCH_REQUEST_COUNT = 65_536;
/** The key of the field ExecuteBatch.transactions. */
const TRANSACTIONS_KEY = (1 << 3) | 2;
const MIN_RESEND_DELAY_MS = 10;
/** A connection that delivers no message for this many failover timeouts is replaced, even if no other works. */
const SILENCE_TIMEOUTS = 10;

/** Applies the retry rule (docs/applications/retries.md) to a client's requests. It is a state machine without I/O. */
export class Dispatcher {
  /** All unfinished requests. Each is queued, delayed, or among the sends of an endpoint. */
  readonly #requests = new Set<Request>();
  readonly #queuedRequests = new Set<Request>();
  readonly #delayedRequests = new Set<Request>();
  /** No deadline is earlier. */
  #nextExpiryTime = Infinity;
  #lastActiveTime = -Infinity;
  #lastTag = 0;
  #highestToken = EMPTY_BYTES;
  readonly #resendPacer: ResendPacer;
  /** A request that an overload ends in the queue reports it. */
  #lastRefusal: api.Answer | undefined;
  #isClosed = false;

  constructor(
    readonly endpointSet: EndpointSet,
    resendBudget: number,
  ) {
    this.#resendPacer = new ResendPacer(resendBudget);
  }

  submitRequest(request: Request, timeout: number, now: number): void {
    request.startTime = now;
    request.deadline = now + timeout;
    this.#requests.add(request);
    (request.isPinRenewal ? this.#delayedRequests : this.#queuedRequests).add(request);
    this.#nextExpiryTime = Math.min(this.#nextExpiryTime, request.deadline);
    this.#lastActiveTime = now;
    if (this.#isClosed) this.interruptRequest(request, "the client is closed");
    if (request.body.length > MAX_REQUEST_BYTES) {
      const message = `the request has ${request.body.length} bytes; the limit is ${MAX_REQUEST_BYTES}`;
      this.#finishRequest(request, { outcome: "invalid", message });
    }
  }

  /** Like a request, it needs a tick. */
  listFeedTargets(now: number): FeedTargets {
    this.#lastActiveTime = now;
    return this.endpointSet.listFeedTargets(now);
  }

  /** Does all that depends on time. Returns false if no tick is needed before the next request. */
  handleTick(now: number): boolean {
    if (this.#isClosed) return false;
    if (this.#requests.size > 0) this.#lastActiveTime = now;
    const isIdle = now - this.#lastActiveTime >= IDLE_TIMEOUTS * this.endpointSet.failoverTimeout;
    if (now >= this.#nextExpiryTime) this.#expireRequests(now);
    this.endpointSet.updateConnections(now, isIdle);
    for (const endpoint of this.endpointSet.endpoints) this.#abandonStalledSends(endpoint, now);
    for (const request of this.#delayedRequests) if (now >= request.sendTime) this.#resendRequest(request, now);
    this.sendQueuedRequests(now);
    this.#endLateQueuedRequests(now);
    return !isIdle;
  }

  sendQueuedRequests(now: number): void {
    const endpoint = this.endpointSet.current;
    while (this.#queuedRequests.size > 0 && endpoint.health.isOpen && endpoint.connection?.isWritable()) {
      const requests: Request[] = [];
      let byteCount = 0;
      for (const request of this.#queuedRequests) {
        byteCount += request.body.length;
        if (byteCount > Math.max(MAX_BATCH_BYTES, request.body.length)) break;
        this.#queuedRequests.delete(request);
        if (now < request.deadline) requests.push(request);
        if (requests.length === MAX_BATCH_REQUEST_COUNT) break;
      }
      if (requests.length > 0) this.#sendBatch(requests, endpoint, now);
    }
  }

  handleAnswers(endpoint: Endpoint, answers: api.Answer[], now: number): void {
    endpoint.health.silentSince = Infinity;
    let highestToken = this.#highestToken;
    for (const answer of answers) {
      const tag = answer.tag.toNumber();
      const request = endpoint.sends.get(tag);
      if (answer.provisional) {
        request?.withdrawProvisionalAnswer();
        if (isExecuted(answer)) request?.reportProvisionalAnswer(answer);
        continue;
      }
      // A node that is cut off from the cluster can still answer snapshot reads.
      const isStrict = isProbeTag(tag) || request?.readMode === Mode.STRICT;
      if (isStrict && (isExecuted(answer) || answer.outcome === Outcome.NOT_FOUND)) {
        this.endpointSet.recordConfirmation(endpoint, tag, request, now);
      }
      if (request === undefined) continue;
      if (highestToken.compare(decodeBytes(answer.token)) < 0) highestToken = decodeBytes(answer.token);
      this.#handleFinalAnswer(request, answer, now);
    }
    // The caller may modify the token of its result.
    this.#highestToken = Buffer.from(highestToken);
    if (endpoint.sends.size > 0) endpoint.health.expectAnswer(now);
  }

  /** Resends what `endpoint` has not answered. `isDenied` means that the node refused the client's certificate. */
  handleConnectionEnd(endpoint: Endpoint, failure: string, isDenied: boolean, now: number): void {
    for (const request of endpoint.sends.values()) this.#scheduleResend(request, 0, now);
    this.endpointSet.closeConnection(endpoint, failure, now);
    if (!isDenied || endpoint !== this.endpointSet.current) return;
    for (const request of this.#queuedRequests) this.#finishDeniedRequest(request, failure);
  }

  #finishDeniedRequest(request: Request, cause: string): void {
    const message = `not authorized: ${cause}`;
    if (request.mayHaveEffect()) this.#finishRequest(request, request.makeInterruption(message));
    else this.#finishRequest(request, { outcome: "invalid", message });
  }

  /** Ends `request` as aborted or unknown. */
  interruptRequest(request: Request, reason: string): void {
    const { lastFailure, sendCount } = request;
    const lastAnswer = lastFailure
      ? `last answer: ${Outcome[lastFailure.outcome]}, ${api.Cause[lastFailure.cause]}; `
      : "";
    const message = `${reason} (sends: ${sendCount}; ${lastAnswer}${this.endpointSet.current.describeState()})`;
    this.#finishRequest(request, request.makeInterruption(message));
  }

  close(now: number): void {
    this.#isClosed = true;
    for (const request of this.#requests) this.interruptRequest(request, "the client is closed");
    for (const endpoint of [...this.endpointSet.endpoints, this.endpointSet.secondConnection]) {
      this.endpointSet.closeConnection(endpoint, "disconnected", now);
    }
  }

  #expireRequests(now: number): void {
    this.#nextExpiryTime = Infinity;
    for (const request of this.#requests) {
      if (request.deadline <= now) this.interruptRequest(request, "the timeout passed");
      else this.#nextExpiryTime = Math.min(this.#nextExpiryTime, request.deadline);
    }
  }

  /** A node that reads the stream more slowly than requests arrive cannot refuse the surplus, which waits here. */
  #endLateQueuedRequests(now: number): void {
    for (const request of this.#queuedRequests) {
      if (request.abortCount < request.sendCount) continue;
      if (!this.#resendPacer.checkQueueLateness(request, now)) return;
      request.lastFailure = this.#lastRefusal;
      this.interruptRequest(request, "the cluster is overloaded, and the node reads requests too slowly");
    }
  }

  #abandonStalledSends(endpoint: Endpoint, now: number): void {
    const { health, sends } = endpoint;
    const isReplaced = endpoint !== this.endpointSet.current && sends.size > 0;
    const stallDuration = isReplaced ? health.getStallDuration(now) : (now - health.silentSince) / SILENCE_TIMEOUTS;
    const timeoutCount = stallDuration / this.endpointSet.failoverTimeout;
    if (timeoutCount < 1) return;
    // A large request or answer on a slow link cannot be told from a stall, so each further send gets more time.
    const stalledRequests = [...sends.values()].filter((request) => timeoutCount >= 4 ** request.stallCount);
    // Without a replacement, the resends would use the same connection.
    if (!isReplaced && stalledRequests.length < sends.size) return;
    for (const request of stalledRequests) {
      request.stallCount++;
      this.#scheduleResend(request, 0, now);
    }
    if (sends.size === 0) {
      this.endpointSet.closeConnection(endpoint, "the node confirmed nothing within the failover timeout", now);
    }
  }

  #resendRequest(request: Request, now: number): void {
    if (request.isPinRenewal) {
      // It bypasses the queue and the pacer, because the pin would expire behind a backlog.
      if (!this.endpointSet.current.health.isOpen) return;
      this.#delayedRequests.delete(request);
      this.#sendBatch([request], this.endpointSet.current, now);
      return;
    }
    const reason = request.lastFailure?.abortReason;
    if (reason === AbortReason.OVERLOADED && this.#resendPacer.checkLateness(request, now)) {
      const message = "the cluster is overloaded, and a resend could not be confirmed before the timeout";
      this.interruptRequest(request, message);
      return;
    }
    const inFlightCount = this.#requests.size - this.#delayedRequests.size;
    if (reason === AbortReason.OVERLOADED && !this.#resendPacer.permitResend(inFlightCount)) return;
    this.#delayedRequests.delete(request);
    // Every second resend of a request that keeps failing goes to another node, which may reach its shards.
    const needsAlternative =
      reason !== undefined &&
      reason !== AbortReason.CONFLICT &&
      reason !== AbortReason.OVERLOADED &&
      request.sendCount % 2 === 1 &&
      now - request.startTime >= 2 * this.endpointSet.failoverTimeout;
    const alternative = needsAlternative && this.endpointSet.findAlternative(request.sendCount >> 1, now);
    if (alternative) this.#sendBatch([request], alternative, now);
    else this.#queuedRequests.add(request);
  }

  #sendBatch(requests: Request[], endpoint: Endpoint, now: number): void {
    const parts: Uint8Array[] = [];
    const tokens = this.#highestToken.length > 0 ? [this.#highestToken] : undefined;
    for (const request of requests) {
      this.#lastTag += 2;
      request.endpoint = endpoint;
      request.tag = this.#lastTag;
      request.sendTime = now;
      request.sendCount++;
      endpoint.sends.set(request.tag, request);
      const sendFields = api.Transaction.encode({
        tag: Long.fromNumber(request.tag),
        tokens: request.hasWrites ? tokens : undefined,
        // The last quarter is for the final answer, which tells an aborted request from an unknown one.
        resendTimeoutMs: Math.floor((request.deadline - now) * 0.75),
      }).finish();
      const header = Writer.create()
        .uint32(TRANSACTIONS_KEY)
        .uint32(request.body.length + sendFields.length);
      parts.push(header.finish(), request.body, sendFields);
    }
    endpoint.writeBatch(Buffer.concat(parts), now);
  }

  #handleFinalAnswer(request: Request, answer: api.Answer, now: number): void {
    const { outcome, errorMessage } = answer;
    const isRefusedId = outcome === Outcome.ID_CONFLICT || outcome === Outcome.EXPIRED;
    if (isExecuted(answer) || outcome === Outcome.SNAPSHOT || isRefusedId) {
      this.#resendPacer.recordConfirmation();
      if (outcome === request.provisionalOutcome) request.provisionalOutcome = undefined;
      this.#finishRequest(request, decodeAnswer(answer, request));
    } else if (outcome === Outcome.NOT_FOUND) {
      this.#finishRequest(request, request.makeInterruption("no outcome is stored under the request id"));
    } else if (outcome === Outcome.DENIED) {
      request.abortCount++;
      this.#finishDeniedRequest(request, errorMessage);
    } else if (outcome !== Outcome.INVALID) {
      this.#handleFailedSend(request, answer, now);
    } else if (request.hasWrites && request.abortCount + 1 < request.sendCount) {
      this.interruptRequest(request, `a send has no known outcome, and its resend is invalid: ${errorMessage}`);
    } else {
      this.#finishRequest(request, { outcome: "invalid", message: errorMessage });
    }
  }

  /** Takes an answer that is ABORTED, UNKNOWN, or has an outcome of a later release. */
  #handleFailedSend(request: Request, answer: api.Answer, now: number): void {
    request.lastFailure = answer;
    if (answer.outcome === Outcome.ABORTED) request.abortCount++;
    const isRefused = answer.abortReason === AbortReason.OVERLOADED;
    const waitingCount = this.#delayedRequests.size;
    if (isRefused) {
      this.#lastRefusal = answer;
      this.#resendPacer.recordRefusal(waitingCount + this.#queuedRequests.size, this.#requests.size, now);
    }
    // A request that may have taken effect is always resent, because only that settles it.
    const needsBudget = isRefused && request.abortCount === request.sendCount && !request.isPinRenewal;
    if (answer.cause === api.Cause.CAUSE_SNAPSHOT_EXPIRED && request.readMode === Mode.PINNED) {
      this.interruptRequest(request, "the pinned snapshot has expired");
    } else if (needsBudget && this.#resendPacer.exceedsBudget(waitingCount, this.#requests.size, now)) {
      this.interruptRequest(request, "the cluster is overloaded, and the resend budget is exhausted");
    } else {
      this.#scheduleResend(request, Math.max(answer.retryAfterMs, MIN_RESEND_DELAY_MS), now);
    }
  }

  #scheduleResend(request: Request, delay: number, now: number): void {
    request.endSend();
    request.sendTime = now + delay;
    if (request.sendTime >= request.deadline) this.interruptRequest(request, "the timeout allows no further send");
    else this.#delayedRequests.add(request);
  }

  #finishRequest(request: Request, result: Result | SnapshotResult): void {
    if (!this.#requests.delete(request)) return;
    this.#queuedRequests.delete(request);
    this.#delayedRequests.delete(request);
    request.endSend();
    request.onFinal(result);
  }
}
