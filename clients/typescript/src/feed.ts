// The change feed. docs/internals/clients.md describes its loop, which all libraries share.
import { setTimeout as sleep } from "node:timers/promises";
import * as grpc from "@grpc/grpc-js";
import Long from "long";
import { api } from "./api";
import { type Bytes, checkOptions, convertBytes, type OptionTypes } from "./arguments";
import type { FeedTargets } from "./endpoints";
import { decodeBytes, decodeInteger, EMPTY_BYTES, type Value } from "./result";
import type { ChannelFactory } from "./stream";

/** A stream is replaced if it has no batch for this long plus the failover timeout. */
const MAX_BATCH_INTERVAL_MS = 4000;
/** A large batch on a slow link cannot be told from silence, so the next stream waits this many times as long. */
const BATCH_TIMEOUT_FACTOR = 4;
/** setTimeout replaces a delay above 24.8 days by 1 ms. */
const MAX_BATCH_TIMEOUT_MS = 86_400_000;
const RETRY_DELAY_MS = 200;

/** By default, the feed starts at the time of the call, and never ends. */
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
  listTargets: () => FeedTargets;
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

function buildRequest(options: FeedOptions): api.IFeedRequest {
  checkOptions(options, FEED_OPTION_TYPES);
  const { cursor = "", endCursor = "", partitionPrefix = "" } = options;
  return {
    ...options,
    cursor: convertBytes("cursor", cursor),
    endCursor: convertBytes("endCursor", endCursor),
    partitionPrefix: convertBytes("partitionPrefix", partitionPrefix),
    consumerIndex: convertCount("consumerIndex", options.consumerIndex),
    consumerCount: convertCount("consumerCount", options.consumerCount),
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

/** The HOST:PORT of a node or an archiver, and the IP address of its host if the client has chosen one. */
interface Target {
  name: string;
  address?: string | undefined;
}

/** One call of Client.readFeed. @internal */
export class FeedReader {
  readonly #callTime = performance.now();
  /** FeedRequest.start_time. */
  #startTime: Long | undefined;
  readonly #silenceTimeout: number;
  #batchTimeout: number;
  /** Those that a node has named, and that have not been tried since. */
  readonly #archivers: string[] = [];
  readonly #askedNodes = new Set<string>();
  /** Since the last stream, or the last list before the timeout. A later list counts for all nodes. */
  #nodeAttemptCount = 0;

  constructor(
    private readonly options: FeedOptions,
    private readonly settings: FeedSettings,
  ) {
    this.#silenceTimeout = Math.min(MAX_BATCH_INTERVAL_MS + settings.failoverTimeoutMs, MAX_BATCH_TIMEOUT_MS);
    this.#batchTimeout = this.#silenceTimeout;
  }

  async *readBatches(): AsyncGenerator<FeedBatch> {
    const { closeSignal, listTargets, timeoutMs } = this.settings;
    const request = buildRequest(this.options);
    let deadline = performance.now() + timeoutMs;
    let failedCursor = EMPTY_BYTES;
    while (true) {
      closeSignal.throwIfAborted();
      const { clusterId, nodes } = listTargets();
      const target = this.#takeTarget(nodes);
      if (target === undefined) {
        await sleep(RETRY_DELAY_MS);
        continue;
      }
      let hasBatch = false;
      let isRepeated = false;
      let failure = "";
      try {
        const batches = this.#readStream(target, { ...request, clusterId, startTime: this.#startTime });
        for await (const { transactions, cursor } of batches) {
          yield { transactions: transactions.map(decodeTransaction), cursor: Buffer.from(cursor) };
          request.cursor = cursor;
          hasBatch = true;
        }
        if (hasBatch) return;
        if (this.#archivers.length > 0) {
          this.#nodeAttemptCount = performance.now() < deadline ? 0 : this.#nodeAttemptCount + nodes.length;
          continue;
        }
      } catch (error) {
        const { code, details } = error as Partial<grpc.ServiceError>;
        if (code === undefined || details === undefined) throw error;
        closeSignal.throwIfAborted();
        const { OUT_OF_RANGE, INVALID_ARGUMENT, PERMISSION_DENIED, UNAUTHENTICATED, CANCELLED } = grpc.status;
        if (code === OUT_OF_RANGE) throw new FeedError("outOfRange", details);
        if ([INVALID_ARGUMENT, PERMISSION_DENIED, UNAUTHENTICATED].includes(code))
          throw new FeedError("refused", details);
        if (code === CANCELLED && hasBatch) this.#adaptBatchTimeout(this.#batchTimeout);
        if (code === grpc.status.UNAVAILABLE && hasBatch) {
          isRepeated = failedCursor.equals(decodeBytes(request.cursor));
          failedCursor = decodeBytes(request.cursor);
        }
        failure = code === CANCELLED ? "the server is silent" : details;
      }
      // A stream that fails again at the same cursor does not restart the timeout.
      if (hasBatch && !isRepeated) {
        deadline = performance.now() + timeoutMs;
        this.#nodeAttemptCount = 0;
      }
      if (performance.now() < deadline) continue;
      // After the timeout it asks for a new list, which lacks the archivers that have stopped, and tries that.
      // It gives up at the end of that list, or once every node has failed.
      if (this.#nodeAttemptCount === 0) this.#archivers.length = 0;
      if (this.#archivers.length === 0 && this.#nodeAttemptCount >= nodes.length) {
        throw new FeedError("unavailable", `the change feed is unavailable (${target.name}: ${failure})`);
      }
    }
  }

  /** Returns undefined at the end of each round over the nodes. */
  #takeTarget(nodes: Target[]): Target | undefined {
    const name = this.#archivers.shift();
    if (name !== undefined) return { name };
    for (const { name, address } of nodes) {
      if (this.#askedNodes.has(`${name} ${address}`)) continue;
      this.#askedNodes.add(`${name} ${address}`);
      this.#nodeAttemptCount++;
      return { name, address };
    }
    this.#askedNodes.clear();
    return undefined;
  }

  // The node read its clock before the batch arrived, so no delay makes the start late.
  #setStartTime(batch: api.FeedBatch): void {
    const ageUs = 1000 * (performance.now() - this.#callTime);
    let startTimeUs = Number(String(batch.nodeTime)) - ageUs;
    for (const { age, size } of batch.clockSteps) {
      if (Number(String(age)) <= ageUs) startTimeUs -= Number(String(size));
    }
    if (startTimeUs > 0) this.#startTime ??= Long.fromNumber(startTimeUs);
  }

  #adaptBatchTimeout(wait: number): void {
    this.#batchTimeout = Math.min(Math.max(this.#silenceTimeout, BATCH_TIMEOUT_FACTOR * wait), MAX_BATCH_TIMEOUT_MS);
  }

  async *#readStream({ name, address }: Target, request: api.IFeedRequest): AsyncGenerator<api.FeedBatch> {
    const { closeSignal, openChannel } = this.settings;
    const channel = openChannel(name, address, -1);
    const call = channel.makeServerStreamRequest(
      "/tideline.v1.Feed/ReadFeed",
      (message: api.IFeedRequest) => decodeBytes(api.FeedRequest.encode(message).finish()),
      api.FeedBatch.decode,
      request,
    );
    const cancelCall = () => call.cancel();
    // The loop below reports errors, but not that of a cancellation after its end.
    call.on("error", () => {});
    closeSignal.addEventListener("abort", cancelCall);
    let cursor = decodeBytes(request.cursor);
    let waitStart = performance.now();
    // The first batch is always small.
    let timer = setTimeout(cancelCall, this.#silenceTimeout);
    try {
      for await (const batch of call as AsyncIterable<api.FeedBatch>) {
        clearTimeout(timer);
        if (batch.serverAddresses.length > 0) {
          this.#archivers.unshift(...batch.serverAddresses);
          this.#setStartTime(batch);
          return;
        }
        if (!cursor.equals(decodeBytes(batch.cursor))) this.#adaptBatchTimeout(performance.now() - waitStart);
        cursor = decodeBytes(batch.cursor);
        yield batch;
        waitStart = performance.now();
        timer = setTimeout(cancelCall, this.#batchTimeout);
      }
    } finally {
      clearTimeout(timer);
      closeSignal.removeEventListener("abort", cancelCall);
      cancelCall();
      channel.close();
    }
  }
}
