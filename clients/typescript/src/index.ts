// The Node.js client of Tideline. docs/applications/typescript.md has an example.
export type { Bytes, Integer } from "./arguments";
export { Client } from "./client";
export { Expression, type Operand, Read } from "./expression";
export { type FeedBatch, type FeedChange, FeedError, type FeedOptions, type FeedTransaction } from "./feed";
export type { CallOptions, ClientOptions, ExecuteOptions, SnapshotOptions, TlsOptions } from "./options";
export type {
  Aborted,
  Cause,
  Committed,
  Expired,
  IdConflict,
  Invalid,
  Rejected,
  RejectReason,
  Result,
  Row,
  SnapshotRead,
  SnapshotResult,
  Unknown,
  Value,
} from "./result";
export { FailedError, requireSuccess, UnsettledError } from "./result";
export type { ItemSum, RowFilter, Snapshot } from "./snapshot";
export { type AddOptions, type Range, Transaction } from "./transaction";
