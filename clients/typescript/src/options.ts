import type { Bytes, OptionTypes } from "./arguments";
import type { Committed, Rejected } from "./result";

/** The paths of the PEM files that `tideline certificates` creates, which are read again for each connection. */
export interface TlsOptions {
  /** Only this authority is trusted. A line `revoked_serial=HEX` refuses the server with that certificate. */
  caFile: string;
  certificateFile: string;
  keyFile: string;
  /** The name that a node's certificate must have. The default is the host of its endpoint. */
  serverName?: string;
}

export const TLS_OPTION_TYPES: OptionTypes<TlsOptions> = {
  caFile: "string",
  certificateFile: "string",
  keyFile: "string",
  serverName: "string",
};

export interface ClientOptions {
  /** Nothing is sent to a node with another cluster_id. The default is that of the first node that answers. */
  clusterId?: string;
  tls?: TlsOptions;
  /** The default time for all sends of a request together: 10,000. */
  timeoutMs?: number;
  /**
   * How long a node may confirm nothing before requests move to another. The default is 1,000. A node that does not
   * respond at all gets half of it.
   */
  failoverTimeoutMs?: number;
  /**
   * How many requests that an overloaded cluster refused may wait for spare capacity. The default is 30,000. Once a
   * backlog has grown 3 to 12 s, none waits until the refusals stop. A bulk loader, which always prefers to wait, sets
   * Infinity.
   */
  resendBudget?: number;
  /** Lets the client fail over to nodes that only the cluster has named. The default is true. */
  discoverNodes?: boolean;
}

export const CLIENT_OPTION_TYPES: OptionTypes<ClientOptions> = {
  clusterId: "string",
  tls: "object",
  timeoutMs: "number",
  failoverTimeoutMs: "number",
  resendBudget: "number",
  discoverNodes: "boolean",
};

export interface CallOptions {
  /** The time for all sends together. */
  timeoutMs?: number;
  /** Ends the call as if it had timed out. A transaction that has been sent may still commit. */
  signal?: AbortSignal;
}

export const CALL_OPTION_TYPES: OptionTypes<CallOptions> = { timeoutMs: "number", signal: "object" };

export interface ExecuteOptions extends CallOptions {
  /**
   * The id under which the transaction applies at most once. Without this member, each call generates one, so pass
   * it whenever the program may repeat the call.
   */
  requestId?: Bytes;
  /** A partition that stores the id. Set it if a repeat may share no written partition with the first send. */
  idPartition?: Bytes;
  /** "partition" declares that the id is unique only within `idPartition`. The default is "global". */
  idScope?: "global" | "partition";
  /**
   * When the application created the request. Keep it the same in all calls. A cluster with a retention of request
   * ids needs it unless the id is a UUIDv7, as generated ones are.
   */
  requestTime?: Date;
  /** Orders the transaction after the request of another client that returned this token. */
  token?: Uint8Array;
  /** Reports that the transaction has executed, but may still be rolled back. */
  onProvisional?: (result: Committed | Rejected) => void;
  /** Reports that the last provisional answer no longer holds. */
  onRollback?: () => void;
}

export const EXECUTE_OPTION_TYPES: OptionTypes<ExecuteOptions> = {
  ...CALL_OPTION_TYPES,
  requestId: "any",
  idPartition: "any",
  idScope: "string",
  requestTime: "object",
  token: "object",
  onProvisional: "function",
  onRollback: "function",
};

export interface SnapshotOptions extends CallOptions {
  /** Selects a snapshot with everything that was confirmed before the call, instead of the nearest copies. */
  fresh?: boolean;
  /** Makes the snapshot include all that the token's request wrote or saw. */
  token?: Uint8Array;
  /** Bounds the age of the commits that the snapshot may lack. The default is 2,000. */
  maxStalenessMs?: number;
}

export const SNAPSHOT_OPTION_TYPES: OptionTypes<SnapshotOptions> = {
  ...CALL_OPTION_TYPES,
  fresh: "boolean",
  token: "object",
  maxStalenessMs: "number",
};
