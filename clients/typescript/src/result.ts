// What the library reports about a request, over all of its sends.
import type Long from "long";
import { api } from "./api";

/** null means that the key is absent. */
export type Value = Buffer | bigint | null;
export type RejectReason = keyof typeof api.RejectReason;
export type Cause = keyof typeof api.Cause;

export interface Row {
  item: Buffer;
  value: Buffer | bigint;
}

/** Both are empty for a transaction that does not write. */
export interface RequestKey {
  /** The caller's id or the generated one. */
  requestId: Buffer;
  /** A partition in which Client.lookUp finds the id. */
  idPartition: Buffer;
}

interface Reads {
  /** The result of each get, by operation index. */
  values: Record<number, Value>;
  /** The result of each scan, by operation index. */
  rows: Record<number, Row[]>;
  /** A value for the option `token`. The bytewise greater of two covers the other. */
  token: Buffer;
}

/** The transaction took effect exactly once. */
export interface Committed extends RequestKey, Reads {
  outcome: "committed";
  /** What putStamped appended to its prefix, before the operation index. */
  stamp: Buffer;
  /** An earlier send of the request id stored this outcome. */
  duplicate: boolean;
  /** `values` and `rows` of a stored commit are empty, because their retention has ended. */
  resultsExpired: boolean;
}

/** The results of a snapshot read, which may lack recent commits. */
export interface SnapshotRead extends Reads {
  outcome: "snapshot";
  /** @internal */
  page?: api.Page;
}

/** A check or a bound failed, and nothing was written. A repeat with the same request id is rejected again. */
export interface Rejected extends RequestKey {
  outcome: "rejected";
  reason: RejectReason;
  failedOperation: number;
  duplicate: boolean;
  token: Buffer;
}

interface Interruption extends RequestKey {
  message: string;
  /** The last cause that a node named. */
  cause: Cause;
  /** The minimum delay that the node asked for before another send. */
  retryAfterMs: number;
}

/** The request had no effect, and never will have one. A write with the caller's request id never ends so. */
export interface Aborted extends Interruption {
  outcome: "aborted";
}

/** The transaction may have taken effect, or may still do so. Execute it again with `requestId`, or look that up. */
export interface Unknown extends Interruption {
  outcome: "unknown";
}

/** The request is malformed, exceeds a limit or is not authorized. It had no effect. */
export interface Invalid {
  outcome: "invalid";
  message: string;
}

/** The request id is stored with different operations. This request had no effect, but that one may have committed. */
export interface IdConflict {
  outcome: "idConflict";
  requestId: Buffer;
  /** The result of the request that owns the id, if the node reported it. */
  storedResult: Committed | Rejected | undefined;
  token: Buffer;
}

/**
 * The request is older than the cluster's retention of request ids, or has no request time. The last send had no
 * effect, but an earlier one may have committed.
 */
export interface Expired {
  outcome: "expired";
  requestId: Buffer;
  message: string;
}

export type Result = Committed | Rejected | Aborted | Unknown | Invalid | IdConflict | Expired;
export type SnapshotResult = SnapshotRead | Rejected | Aborted | Unknown | Invalid;

/** The request certainly had no effect. */
export class FailedError extends Error {
  override readonly name = "FailedError";

  constructor(readonly result: Rejected | Aborted | Invalid) {
    const details =
      result.outcome === "rejected" ? `operation ${result.failedOperation}: ${result.reason}` : result.message;
    super(`${result.outcome}: ${details}`);
  }
}

/** The request id may have committed. It is no FailedError, so that a handler of failures does not take it for one. */
export class UnsettledError extends Error {
  override readonly name = "UnsettledError";

  constructor(readonly result: Unknown | IdConflict | Expired) {
    const details = result.outcome === "idConflict" ? "it is stored with different operations" : result.message;
    super(`the request id may have committed: ${details}`);
  }
}

/** Returns a result that is committed or a snapshot read. For any other it throws FailedError or UnsettledError. */
export function requireSuccess(result: Result): Committed;
export function requireSuccess(result: SnapshotResult): SnapshotRead;
export function requireSuccess(result: Result | SnapshotResult): Committed | SnapshotRead {
  if (result.outcome === "committed" || result.outcome === "snapshot") return result;
  if (result.outcome === "unknown" || result.outcome === "idConflict" || result.outcome === "expired")
    throw new UnsettledError(result);
  throw new FailedError(result);
}

export const EMPTY_BYTES: Buffer = Buffer.alloc(0);

/** The decoder yields a Buffer for a field that is present, and otherwise null or an empty array. */
export function decodeBytes(field: Uint8Array | null | undefined): Buffer {
  return Buffer.isBuffer(field) ? field : EMPTY_BYTES;
}

export function decodeInteger({ low, high, unsigned }: Long): bigint {
  return (BigInt(unsigned ? high >>> 0 : high) << 32n) | BigInt(low >>> 0);
}

export function decodeRow({ item, bytesValue, integerValue }: api.IEntry): Row {
  return { item: decodeBytes(item), value: integerValue ? decodeInteger(integerValue) : decodeBytes(bytesValue) };
}

export function isExecuted({ outcome }: api.IAnswer): boolean {
  return outcome === api.Outcome.COMMITTED || outcome === api.Outcome.REJECTED;
}

function decodeReads(answer: api.Answer): Reads {
  const reads: Reads = { values: {}, rows: {}, token: decodeBytes(answer.token) };
  for (const read of answer.results as api.Result[]) {
    if (read.isScan) reads.rows[read.operationIndex] = read.entries.map(decodeRow);
    else reads.values[read.operationIndex] = read.integerValue || read.bytesValue ? decodeRow(read).value : null;
  }
  return reads;
}

/** Converts an answer that is COMMITTED or REJECTED. */
export function decodeExecution(answer: api.Answer, { requestId, idPartition }: RequestKey): Committed | Rejected {
  const { duplicate, failedOperation, resultsExpired } = answer;
  const { values, rows, token } = decodeReads(answer);
  if (answer.outcome === api.Outcome.COMMITTED) {
    const stamp = decodeBytes(answer.stamp);
    return { outcome: "committed", requestId, idPartition, values, rows, stamp, duplicate, resultsExpired, token };
  }
  const reason = (api.RejectReason[answer.rejectReason] ?? "REJECT_REASON_UNSPECIFIED") as RejectReason;
  return { outcome: "rejected", requestId, idPartition, reason, failedOperation, duplicate, token };
}

/** Converts an answer that is COMMITTED, REJECTED, SNAPSHOT, ID_CONFLICT or EXPIRED. */
export function decodeAnswer(answer: api.Answer, key: RequestKey): Result | SnapshotRead {
  if (isExecuted(answer)) return decodeExecution(answer, key);
  if (answer.outcome === api.Outcome.SNAPSHOT) {
    return { outcome: "snapshot", ...decodeReads(answer), ...(answer.page && { page: answer.page as api.Page }) };
  }
  const { requestId } = key;
  if (answer.outcome === api.Outcome.EXPIRED) return { outcome: "expired", requestId, message: answer.errorMessage };
  const token = decodeBytes(answer.token);
  const stored = new api.Answer({ ...answer.storedAnswer, duplicate: true, token });
  const storedKey = { requestId, idPartition: decodeBytes(answer.idPartition) };
  const storedResult = isExecuted(stored) ? decodeExecution(stored, storedKey) : undefined;
  return { outcome: "idConflict", requestId, storedResult, token };
}
