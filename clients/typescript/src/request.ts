import { randomUUID } from "node:crypto";
import { api } from "./api";
import { type Bytes, convertBytes, convertNonEmptyBytes, convertTime } from "./arguments";
import type { Endpoint } from "./endpoints";
import type { ExecuteOptions } from "./options";
import {
  type Aborted,
  type Cause,
  decodeBytes,
  decodeExecution,
  EMPTY_BYTES,
  type Result,
  type SnapshotResult,
  type Unknown,
} from "./result";
import type { Transaction } from "./transaction";

/** Returns a UUIDv7 (RFC 9562) as 16 bytes. */
function generateRequestId(): Buffer {
  const uuid = Buffer.from(randomUUID().replaceAll("-", ""), "hex");
  uuid.writeUIntBE(Date.now(), 0, 6);
  uuid.writeUInt8((uuid.readUInt8(6) & 0x0f) | 0x70, 6);
  return uuid;
}

function convertIdScope(idScope = "global"): api.IdScope | undefined {
  if (idScope === "global") return undefined;
  if (idScope === "partition") return api.IdScope.ID_SCOPE_PARTITION;
  throw new RangeError(`idScope is "${idScope}"; expected "global" or "partition"`);
}

/** The state of one call, over all of its sends. Times are in milliseconds. */
export class Request {
  /** The encoded tideline.v1.Transaction, without the fields that differ between sends. */
  readonly body: Uint8Array;
  readonly requestId = EMPTY_BYTES;
  readonly idPartition = EMPTY_BYTES;
  readonly hasWrites: boolean;
  /** Another process may send the same request id. */
  readonly hasCallerId: boolean = false;
  readonly readMode: api.ReadOptions.Mode;
  readonly isPinRenewal: boolean;

  startTime = 0;
  deadline = 0;
  /** The time of the send in flight, or else the earliest time of the next one. */
  sendTime = 0;
  /** The endpoint and the tag of the send in flight. */
  endpoint: Endpoint | undefined;
  tag = 0;
  sendCount = 0;
  /** The sends that certainly had no effect. */
  abortCount = 0;
  /** The sends that were abandoned on a stalled connection. */
  stallCount = 0;
  /** The last final answer that was ABORTED or UNKNOWN. */
  lastFailure: api.Answer | undefined;
  /** The outcome of the provisional answer that has been reported and not withdrawn. */
  provisionalOutcome: api.Outcome | undefined;

  readonly #onProvisional: ExecuteOptions["onProvisional"];
  readonly #onRollback: ExecuteOptions["onRollback"];

  constructor(
    { operations, hasWrites }: Transaction,
    options: ExecuteOptions,
    readOptions: api.IReadOptions | undefined,
    readonly onFinal: (result: Result | SnapshotResult) => void,
  ) {
    this.hasWrites = hasWrites;
    this.readMode = readOptions?.mode ?? api.ReadOptions.Mode.STRICT;
    this.isPinRenewal = this.readMode === api.ReadOptions.Mode.PINNED && !readOptions?.page;
    this.#onProvisional = options.onProvisional;
    this.#onRollback = options.onRollback;
    const message: api.ITransaction = { operations, readOptions, finalOnly: !this.#onProvisional && !this.#onRollback };
    if (options.token !== undefined && options.token.length !== 0)
      message.tokens = [convertBytes("token", options.token)];
    const [first] = operations;
    if (hasWrites) {
      // An undefined requestId is an error, because a generated id would let a repeat of the call pay again.
      this.hasCallerId = "requestId" in options;
      this.requestId = this.hasCallerId
        ? convertNonEmptyBytes("requestId", options.requestId as Bytes)
        : generateRequestId();
      message.requestId = this.requestId;
      message.idScope = convertIdScope(options.idScope);
      if (options.requestTime !== undefined) message.requestTime = convertTime("requestTime", options.requestTime);
      if (options.idPartition !== undefined)
        message.idPartition = convertNonEmptyBytes("idPartition", options.idPartition);
      this.idPartition = decodeBytes(message.idPartition ?? first?.partition);
    } else if (first?.kind === api.Operation.Kind.LOOK_UP) {
      this.hasCallerId = true;
      this.requestId = decodeBytes(first.item);
      this.idPartition = decodeBytes(first.partition);
    }
    this.body = api.Transaction.encode(message).finish();
  }

  /** The caller's callbacks run as microtasks, so they can neither interrupt nor reenter the dispatcher. */
  reportProvisionalAnswer(answer: api.Answer): void {
    this.provisionalOutcome = answer.outcome;
    queueMicrotask(() => this.#onProvisional?.(decodeExecution(answer, this)));
  }

  withdrawProvisionalAnswer(): void {
    if (this.provisionalOutcome !== undefined && this.#onRollback) queueMicrotask(this.#onRollback);
    this.provisionalOutcome = undefined;
  }

  /** Makes the dispatcher ignore further answers to the send in flight. */
  endSend(): void {
    this.endpoint?.sends.delete(this.tag);
    this.endpoint = undefined;
    this.withdrawProvisionalAnswer();
  }

  mayHaveEffect(): boolean {
    return this.hasCallerId || this.abortCount < this.sendCount;
  }

  makeInterruption(message: string): Aborted | Unknown {
    return {
      outcome: this.mayHaveEffect() ? "unknown" : "aborted",
      requestId: this.requestId,
      idPartition: this.idPartition,
      message,
      cause: (api.Cause[this.lastFailure?.cause ?? 0] ?? "CAUSE_UNSPECIFIED") as Cause,
      retryAfterMs: this.lastFailure?.retryAfterMs ?? 0,
    };
  }
}
