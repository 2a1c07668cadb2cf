import { api } from "./api";
import { type Bytes, checkOptions, convertBytes, convertDuration, parseEndpoint } from "./arguments";
import { Dispatcher } from "./dispatcher";
import { type Endpoint, EndpointSet } from "./endpoints";
import { type FeedBatch, type FeedOptions, FeedReader, type FeedSettings } from "./feed";
import {
  CALL_OPTION_TYPES,
  type CallOptions,
  CLIENT_OPTION_TYPES,
  type ClientOptions,
  EXECUTE_OPTION_TYPES,
  type ExecuteOptions,
  SNAPSHOT_OPTION_TYPES,
  type SnapshotOptions,
} from "./options";
import { Request } from "./request";
import type { Result, SnapshotResult } from "./result";
import { Snapshot } from "./snapshot";
import { createChannelFactory, Stream } from "./stream";
import { Transaction } from "./transaction";

const { Mode } = api.ReadOptions;
const TICK_INTERVAL_MS = 10;

/**
 * Batches requests on one stream, resends them with the same request id until their timeout, and moves to another node
 * when one fails. Create one per process. A call resolves to its outcome, and rejects only for an invalid argument.
 */
export class Client {
  readonly #dispatcher: Dispatcher;
  readonly #timeoutMs: number;
  readonly #feedSettings: FeedSettings;
  readonly #closeController = new AbortController();
  #tickTimer: NodeJS.Timeout | undefined;
  #isSendScheduled = false;

  /** `endpoints` are the HOST:PORT of nodes, nearest first. The first request connects. */
  constructor(endpoints: readonly string[], options: ClientOptions = {}) {
    checkOptions(options, CLIENT_OPTION_TYPES);
    if (!Array.isArray(endpoints)) throw new TypeError(`endpoints is ${typeof endpoints}; expected an array`);
    for (const name of endpoints) if (!parseEndpoint(name)) throw new RangeError(`endpoint "${name}" is not HOST:PORT`);
    const { clusterId, timeoutMs = 10_000, failoverTimeoutMs = 1000, resendBudget = 30_000 } = options;
    if (clusterId === "") throw new RangeError("clusterId is empty");
    if (!(resendBudget >= 0)) throw new RangeError(`resendBudget is ${resendBudget}; it must not be negative`);
    this.#timeoutMs = convertDuration("timeoutMs", timeoutMs);
    const failoverTimeout = convertDuration("failoverTimeoutMs", failoverTimeoutMs);
    const openChannel = createChannelFactory(options.tls);
    this.#feedSettings = {
      listTargets: () => {
        if (!this.#isSendScheduled) this.#scheduleSend();
        return this.#dispatcher.listFeedTargets(performance.now());
      },
      timeoutMs: this.#timeoutMs,
      failoverTimeoutMs: failoverTimeout,
      openChannel,
      closeSignal: this.#closeController.signal,
    };
    const openStream = (endpoint: Endpoint) => new Stream(this.#dispatcher, endpoint, openChannel);
    const endpointSet = new EndpointSet(endpoints, clusterId, failoverTimeout, openStream, options.discoverNodes);
    this.#dispatcher = new Dispatcher(endpointSet, resendBudget);
  }

  /** Ends the unfinished requests as if they had timed out, and disconnects, which lets the process exit. */
  close(): void {
    this.#closeController.abort(new Error("the client is closed"));
    this.#dispatcher.close(performance.now());
  }

  /** Runs `transaction`, and resolves once its outcome is confirmed or its timeout has passed. */
  async execute(transaction: Transaction, options: ExecuteOptions = {}): Promise<Result> {
    checkOptions(options, EXECUTE_OPTION_TYPES);
    return await this.#submitRequest<Result>(transaction, options);
  }

  /**
   * Resolves to the stored result of `requestId`, or to "unknown" if there is none yet. `partition` is one that stores
   * the id, such as the `idPartition` of a result.
   */
  async lookUp(partition: Bytes, requestId: Bytes, options: CallOptions = {}): Promise<Result> {
    checkOptions(options, CALL_OPTION_TYPES);
    const item = convertBytes("requestId", requestId);
    return await this.#submitRequest<Result>(
      new Transaction().addOperation(api.Operation.Kind.LOOK_UP, partition, item),
      options,
    );
  }

  /** Runs the gets, scans and checks of `transaction` on a snapshot, which takes no locks. */
  async readSnapshot(transaction: Transaction, options: SnapshotOptions = {}): Promise<SnapshotResult> {
    checkOptions(options, SNAPSHOT_OPTION_TYPES);
    const { fresh, token, maxStalenessMs, timeoutMs, signal } = options;
    const readOptions: api.IReadOptions = { mode: fresh ? Mode.FRESH : Mode.LOCAL };
    if (token !== undefined) readOptions.token = convertBytes("token", token);
    if (maxStalenessMs !== undefined) {
      // 0 would select the default.
      readOptions.maxStalenessMs = Math.max(Math.floor(convertDuration("maxStalenessMs", maxStalenessMs)), 1);
    }
    return await this.#submitRequest<SnapshotResult>(transaction, { timeoutMs, signal }, readOptions);
  }

  /**
   * Pins a snapshot with everything that was confirmed before the call, or throws as requireSuccess does. `options`
   * also apply to each page. The caller must close the snapshot.
   */
  async pinSnapshot(options: CallOptions = {}): Promise<Snapshot> {
    checkOptions(options, CALL_OPTION_TYPES);
    const submitRead = (readOptions: api.IReadOptions) =>
      this.#submitRequest<SnapshotResult>(new Transaction(), options, readOptions);
    return new Snapshot(await submitRead({ mode: Mode.FRESH }), submitRead);
  }

  /**
   * Yields the batches of the change feed, which come at least once a second and may be empty. After a failure, it
   * continues at the last cursor. Throws FeedError if the cluster refuses the request, or serves no batch in time.
   */
  readFeed(options: FeedOptions = {}): AsyncGenerator<FeedBatch> {
    return new FeedReader(options, this.#feedSettings).readBatches();
  }

  #submitRequest<R extends Result | SnapshotResult>(
    transaction: Transaction,
    options: ExecuteOptions,
    readOptions?: api.IReadOptions,
  ): Promise<R> {
    if (!(transaction instanceof Transaction)) throw new TypeError("transaction is not a Transaction");
    const { signal, timeoutMs = this.#timeoutMs } = options;
    const timeout = convertDuration("timeoutMs", timeoutMs);
    return new Promise((resolve) => {
      const cancelRequest = () => this.#dispatcher.interruptRequest(request, "the call was cancelled");
      const request = new Request(transaction, options, readOptions, (result) => {
        signal?.removeEventListener("abort", cancelRequest);
        resolve(result as R);
      });
      signal?.addEventListener("abort", cancelRequest);
      this.#dispatcher.submitRequest(request, timeout, performance.now());
      if (signal?.aborted) cancelRequest();
      if (!this.#isSendScheduled) this.#scheduleSend();
    });
  }

  /** The requests of one iteration of the event loop share a batch. */
  #scheduleSend(): void {
    this.#isSendScheduled = true;
    setImmediate(() => {
      this.#isSendScheduled = false;
      if (this.#tickTimer === undefined) this.#runTick();
      else this.#dispatcher.sendQueuedRequests(performance.now());
    });
  }

  #runTick(): void {
    const needsTick = this.#dispatcher.handleTick(performance.now());
    this.#tickTimer = needsTick ? setTimeout(() => this.#runTick(), TICK_INTERVAL_MS) : undefined;
  }
}
