// The change feed. docs/internals/clients.md describes its loop, which all libraries share.
import { setTimeout as sleep } from "node:timers/promises";
import * as grpc from "@grpc/grpc-js";
import { api } from "./api";
import { type Bytes, checkOptions, convertBytes, type OptionTypes } from "./arguments";
import { decodeBytes, decodeInteger, type Value } from "./result";
import type { ChannelFactory } from "./stream";

/** A stream is replaced if it has no batch for this long plus the failover timeout. */
const MAX_BATCH_INTERVAL_MS = 4000;
const RETRY_DELAY_MS = 200;

/** By default, the feed has all transactions that are confirmed after the call, and never ends. */
export interface FeedOptions {
  /** The feed starts after this cursor or token. */
  cursor?: Uint8Array;
  /** Without `cursor`, it starts at the oldest instant of the archive. */
  fromOldest?: boolean;
  /** The feed ends at this cursor. */
  endCursor?: Uint8Array;
  /** Without `endCursor`, it ends once it has everything that was confirmed before the call. */
  untilPresent?: boolean;
  /** Transactions arrive sooner, but not in stamp order, and those after the last cursor may arrive again. */
  unordered?: boolean;
  /** These select the transactions that write a partition with the prefix that belongs to consumer `consumerIndex`. */
  partitionPrefix?: Bytes;
  consumerIndex?: number;
  consumerCount?: number;
}

const FEED_OPTION_TYPES: OptionTypes<FeedOptions> = {
  cursor: "object",
  fromOldest: "boolean",
  endCursor: "object",
  untilPresent: "boolean",
  unordered: "boolean",
  partitionPrefix: "any",
  consumerIndex: "number",
  consumerCount: "number",
};

/** One write. An add has `amount`. Otherwise `value` is the key's new value, which is null after a delete. */
export type FeedChange = {
  partition: Buffer;
  item: Buffer;
  /** FeedOptions does not select the partition. */
  isForeign: boolean;
} & ({ amount: bigint; value?: undefined } | { amount?: undefined; value: Value });

export interface FeedTransaction {
  /** Identifies the transaction. Compared as bytes, stamps give a serial order. */
  stamp: Buffer;
  requestId: Buffer;
  /** Ordered by partition and item. */
  changes: FeedChange[];
  /** True for exactly one of the consumers that get this transaction. */
  isPrimary: boolean;
}

export interface FeedBatch {
  transactions: FeedTransaction[];
  /** Every selected transaction up to this cursor has been delivered. */
  cursor: Buffer;
}

/**
 * "unavailable": no archiver has served the feed in time, but a later call may succeed. "outOfRange": the archive
 * lacks transactions after the cursor. "refused": the options or the certificate are not valid.
 */
export class FeedError extends Error {
  override name = "FeedError";

  constructor(
    readonly kind: "unavailable" | "outOfRange" | "refused",
    message: string,
  ) {
    super(message);
  }
}

/** @internal */
export interface FeedSettings {
  endpoints: readonly string[];
  clusterId: string | undefined;
  timeoutMs: number;
  failoverTimeoutMs: number;
  openChannel: ChannelFactory;
  /** Aborted when the client is closed. */
  closeSignal: AbortSignal;
}

function convertCount(name: string, count = 0): number {
  if (count >>> 0 !== count) throw new RangeError(`${name} is ${count}; expected an unsigned 32-bit integer`);
  return count;
}

function buildRequest(options: FeedOptions, clusterId: string | undefined): api.IFeedRequest {
  checkOptions(options, FEED_OPTION_TYPES);
  const { cursor = "", endCursor = "", partitionPrefix = "" } = options;
  return {
    ...options,
    cursor: convertBytes("cursor", cursor),
    endCursor: convertBytes("endCursor", endCursor),
    partitionPrefix: convertBytes("partitionPrefix", partitionPrefix),
    consumerIndex: convertCount("consumerIndex", options.consumerIndex),
    consumerCount: convertCount("consumerCount", options.consumerCount),
    clusterId,
  };
}

function decodeChange({ partition, item, bytesValue, integerValue, amount, isForeign }: api.IFeedChange): FeedChange {
  const key = { partition: decodeBytes(partition), item: decodeBytes(item), isForeign: isForeign === true };
  if (amount) return Object.assign(key, { amount: decodeInteger(amount) });
  const value = integerValue ? decodeInteger(integerValue) : bytesValue ? decodeBytes(bytesValue) : null;
  return Object.assign(key, { value });
}

function decodeTransaction({ stamp, requestId, changes, isPrimary }: api.IFeedTransaction): FeedTransaction {
  return {
    stamp: decodeBytes(stamp),
    requestId: decodeBytes(requestId),
    changes: (changes ?? []).map(decodeChange),
    isPrimary: isPrimary === true,
  };
}

async function* readStream(address: string, request: api.IFeedRequest, settings: FeedSettings) {
  const channel = settings.openChannel(`dns:${address}`, address, -1);
  const call = channel.makeServerStreamRequest(
    "/tideline.v1.Feed/ReadFeed",
    (message: api.IFeedRequest) => decodeBytes(api.FeedRequest.encode(message).finish()),
    api.FeedBatch.decode,
    request,
  );
  const cancelCall = () => call.cancel();
  const startTimer = () => setTimeout(cancelCall, MAX_BATCH_INTERVAL_MS + settings.failoverTimeoutMs);
  // The loop below reports errors, but not that of a cancellation after its end.
  call.on("error", () => {});
  settings.closeSignal.addEventListener("abort", cancelCall);
  let timer = startTimer();
  try {
    for await (const batch of call) {
      clearTimeout(timer);
      yield batch as api.FeedBatch;
      timer = startTimer();
    }
  } finally {
    clearTimeout(timer);
    settings.closeSignal.removeEventListener("abort", cancelCall);
    cancelCall();
    channel.close();
  }
}

/** @internal */
export async function* readFeed(options: FeedOptions, settings: FeedSettings): AsyncGenerator<FeedBatch> {
  const request = buildRequest(options, settings.clusterId);
  const addresses = [...settings.endpoints];
  let lastBatchTime = performance.now();
  let lastFailure = "";
  while (true) {
    settings.closeSignal.throwIfAborted();
    const address = addresses.shift();
    if (address === undefined) {
      if (performance.now() - lastBatchTime >= settings.timeoutMs) {
        throw new FeedError("unavailable", `the change feed is unavailable (${lastFailure})`);
      }
      await sleep(RETRY_DELAY_MS);
      addresses.push(...settings.endpoints);
      continue;
    }
    let hasBatch = false;
    try {
      for await (const { transactions, cursor, serverAddresses } of readStream(address, request, settings)) {
        addresses.unshift(...serverAddresses);
        if (serverAddresses.length > 0) continue;
        yield { transactions: transactions.map(decodeTransaction), cursor: Buffer.from(cursor) };
        request.cursor = cursor;
        lastBatchTime = performance.now();
        hasBatch = true;
      }
      if (hasBatch) return;
    } catch (error) {
      const { code, details } = error as Partial<grpc.ServiceError>;
      if (code === undefined || details === undefined) throw error;
      const { OUT_OF_RANGE, INVALID_ARGUMENT, PERMISSION_DENIED, UNAUTHENTICATED, CANCELLED } = grpc.status;
      if (code === OUT_OF_RANGE) throw new FeedError("outOfRange", details);
      if ([INVALID_ARGUMENT, PERMISSION_DENIED, UNAUTHENTICATED].includes(code))
        throw new FeedError("refused", details);
      lastFailure = `${address}: ${code === CANCELLED ? "the server is silent" : details}`;
    }
  }
}
