import { api } from "./api";
import { type Bytes, checkOptions, convertBytes } from "./arguments";
import { decodeBytes, decodeInteger, decodeRow, type Row, requireSuccess, type SnapshotResult } from "./result";

const { Kind } = api.PageQuery;
/** A pin lasts 15 s, so it survives two lost renewals and a failover. */
const RENEWAL_INTERVAL_MS = 3750;
const MAX_OPEN_SHARD_COUNT = 16;

/** Selects the rows whose partition starts with `partitionPrefix` and, if `item` is set, whose item equals it. */
export interface RowFilter {
  partitionPrefix?: Bytes;
  item?: Bytes;
}

/** The exact sum of `integerCount` integers. It omits `bytesCount` values that are bytes. */
export interface ItemSum {
  total: bigint;
  integerCount: number;
  bytesCount: number;
}

/** An answer without a page must not count as an empty last page. */
function requirePage(result: SnapshotResult): { token: Buffer; page: api.Page } {
  const { token, page } = requireSuccess(result);
  if (!page) throw new Error(`the node answered a snapshot read as ${result.outcome}, without a page`);
  return { token, page };
}

/** One pinned state of all shards. A pass throws as requireSuccess does if a page fails, so one that ends is complete. */
export class Snapshot {
  /** A value for the option `token` of Client.readSnapshot. */
  readonly token: Buffer;
  readonly #shardCount: number;
  readonly #readPage: (query?: api.IPageQuery) => Promise<SnapshotResult>;
  readonly #renewalTimer: NodeJS.Timeout;

  /** @internal */
  constructor(pinResult: SnapshotResult, submitRead: (options: api.IReadOptions) => Promise<SnapshotResult>) {
    const pin = requirePage(pinResult);
    this.token = Buffer.from(pin.token);
    this.#shardCount = pin.page.shardCount;
    this.#readPage = (page) => submitRead({ mode: api.ReadOptions.Mode.PINNED, token: pin.token, page });
    // If the pin is lost, the next page reports it.
    this.#renewalTimer = setInterval(this.#readPage, RENEWAL_INTERVAL_MS).unref();
  }

  /** Lets the cluster drop the snapshot 15 s later. */
  close(): void {
    clearInterval(this.#renewalTimer);
  }

  /** The rows of a partition are consecutive and ascending. Partitions are not sorted. */
  async *iterateRows(filter: RowFilter = {}): AsyncGenerator<Row & { partition: Buffer }> {
    for await (const page of this.#iteratePages(Kind.ROWS, filter)) {
      for (const row of page.rows) yield { partition: decodeBytes(row.partition), ...decodeRow(row) };
    }
  }

  /** Yields each partition that has a selected row once. */
  async *iteratePartitions(filter: RowFilter = {}): AsyncGenerator<Buffer> {
    for await (const page of this.#iteratePages(Kind.PARTITIONS, filter)) yield* page.partitions.map(decodeBytes);
  }

  /** Adds up `item` over all partitions that start with `partitionPrefix`. */
  async sumItem(item: Bytes, partitionPrefix: Bytes = ""): Promise<ItemSum> {
    const sum = { total: 0n, integerCount: 0, bytesCount: 0 };
    for await (const page of this.#iteratePages(Kind.SUM, { item: convertBytes("item", item), partitionPrefix })) {
      sum.total += (decodeInteger(page.sumHigh) << 64n) + decodeInteger(page.sumLow);
      sum.integerCount += page.integerCount.toNumber();
      sum.bytesCount += page.bytesCount.toNumber();
    }
    return sum;
  }

  async *#iteratePages(kind: api.PageQuery.Kind, filter: RowFilter): AsyncGenerator<api.Page> {
    checkOptions(filter, { partitionPrefix: "any", item: "any" });
    const partitionPrefix = convertBytes("partitionPrefix", filter.partitionPrefix ?? "");
    const item = filter.item === undefined ? undefined : convertBytes("item", filter.item);
    const startRead = (shard: number, cursor?: Uint8Array) => ({
      shard,
      result: this.#readPage({ kind, shard, partitionPrefix, item, cursor }),
    });
    let nextShard = Math.min(this.#shardCount, MAX_OPEN_SHARD_COUNT);
    const reads = Array.from({ length: nextShard }, (_, shard) => startRead(shard));
    for (let read = reads.shift(); read !== undefined; read = reads.shift()) {
      const { page } = requirePage(await read.result);
      if (page.nextCursor.length === 0) {
        if (nextShard < this.#shardCount) reads.push(startRead(nextShard++));
      } else if (kind === Kind.ROWS) {
        // A partition may continue on the next page of its shard.
        reads.unshift(startRead(read.shard, page.nextCursor));
      } else {
        reads.push(startRead(read.shard, page.nextCursor));
      }
      yield page;
    }
  }
}
