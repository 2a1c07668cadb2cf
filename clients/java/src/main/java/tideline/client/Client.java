package tideline.client;

import com.google.protobuf.ByteString;
import io.grpc.ChannelCredentials;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannelBuilder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import tideline.v1.FeedBatch;
import tideline.v1.FeedRequest;
import tideline.v1.ReadOptions;

/**
 * Batches requests on one stream, resends them with the same request id until their timeout, and moves to
 * another node when one fails. Create one per process. All methods are thread-safe, and only readFeed blocks.
 *
 * <p>A future completes with the outcome of its request, never exceptionally. Cancelling it prevents further
 * sends, but a transaction that has been sent may still commit.
 */
public final class Client implements AutoCloseable {
  private static final long TICK_INTERVAL_MS = 10;

  /** One thread, which alone uses the dispatcher. */
  final ScheduledThreadPoolExecutor eventLoop =
      new ScheduledThreadPoolExecutor(1, Client::createThread, new ThreadPoolExecutor.DiscardPolicy());
  final Dispatcher dispatcher;
  final long timeoutMs;
  final long failoverTimeoutMs;

  private final long creationNanos = System.nanoTime();
  private final TlsFiles tlsFiles;
  private final String serverName;
  private final Executor executor;
  private boolean isTickScheduled;

  /** Guards the two following fields. */
  private final Object lock = new Object();
  private List<Request> newRequests = new ArrayList<>();
  private boolean isClosed;

  /** {@code endpoints} are the HOST:PORT of nodes, nearest first. The client connects in the background. */
  public Client(List<String> endpoints, ClientOptions options) {
    tlsFiles = options.tlsFiles;
    serverName = options.serverName;
    timeoutMs = options.timeoutMs;
    failoverTimeoutMs = options.failoverTimeoutMs;
    executor = options.executor;
    var endpointSet = new EndpointSet(endpoints, options, endpoint -> new NodeStream(this, endpoint));
    dispatcher = new Dispatcher(endpointSet, options.resendBudget);
    eventLoop.execute(this::runTick);
  }

  public Client(List<String> endpoints) {
    this(endpoints, new ClientOptions());
  }

  /** Runs the transaction. The future completes once its outcome is confirmed or its timeout has passed. */
  public CompletableFuture<Result> execute(Transaction transaction, RequestOptions options) {
    return submitRequest(transaction, options, null).future;
  }

  public CompletableFuture<Result> execute(Transaction transaction) {
    return execute(transaction, new RequestOptions());
  }

  /**
   * Finds the stored result of a request id, or Unknown if there is none yet. {@code partition} is one that
   * stores the id, such as the idPartition of a result.
   */
  public CompletableFuture<Result> lookUp(ByteString partition, ByteString requestId) {
    return execute(Transaction.makeLookUp(new Key(partition, requestId)));
  }

  public CompletableFuture<Result> lookUp(String partition, String requestId) {
    return lookUp(Arguments.encodeText("partition", partition), Arguments.encodeText("requestId", requestId));
  }

  /** Runs the gets, scans and checks of the transaction on a snapshot, which takes no locks. */
  public CompletableFuture<Result> readSnapshot(Transaction transaction, SnapshotOptions options) {
    return submitRequest(transaction, options.requestOptions, options.readOptions).future;
  }

  /**
   * Pins a snapshot with everything that was confirmed before the call. The caller must close it. This future
   * fails as {@link Result#requireSnapshot} does.
   */
  public CompletableFuture<Snapshot> pinSnapshot() {
    Request request = submitRead(ReadOptions.newBuilder().setMode(ReadOptions.Mode.FRESH));
    return request.future.thenApply(result -> {
      ByteString token = result.requireSnapshot().token();
      return new Snapshot(this, token, request.lastAnswer.getPage().getShardCount());
    });
  }

  /**
   * Calls {@code consumer} on this thread with each batch of the change feed, at least once a second, until it returns
   * false or the feed reaches the end that {@code request} sets. feed.proto describes both messages. After a failure,
   * the feed continues at the last cursor.
   *
   * @throws FeedException if the cluster refuses the request, or serves no batch within the client's timeout
   */
  public void readFeed(FeedRequest request, Predicate<FeedBatch> consumer) throws InterruptedException {
    new FeedReader(this, request, consumer).readBatches();
  }

  /** Ends the unfinished requests as if they had timed out, and disconnects. */
  @Override
  public void close() {
    synchronized (lock) {
      isClosed = true;
    }
    eventLoop.execute(() -> {
      dispatcher.close(getTime());
      eventLoop.shutdownNow();
    });
  }

  void checkOpen() {
    synchronized (lock) {
      if (isClosed)
        throw new IllegalStateException(Dispatcher.CLOSED_MESSAGE);
    }
  }

  /** Waits for the event loop. See EndpointSet.listFeedTargets. */
  FeedReader.Targets listFeedTargets() {
    var targets = new CompletableFuture<FeedReader.Targets>();
    // Under the lock, the task precedes that of close, which discards later ones.
    synchronized (lock) {
      checkOpen();
      eventLoop.execute(() -> {
        targets.complete(dispatcher.listFeedTargets(getTime()));
        if (!isTickScheduled)
          runTick();
      });
    }
    return targets.join();
  }

  /** Returns the settings of a channel to {@code address}, which belongs to the HOST:PORT {@code name}. */
  ManagedChannelBuilder<?> makeChannelBuilder(String name, InetAddress address) throws IOException {
    String authority = serverName.isEmpty() ? name : serverName;
    // java.net.URI, with which gRPC checks an authority, finds no host in a name with an underscore.
    if (tlsFiles == null) {
      authority = authority.replace('_', '-');
    } else if (authority.contains("_")) {
      throw new UnknownHostException("Java's TLS cannot verify " + authority
          + ", which has an underscore; set a serverName that the certificate also has");
    }
    ChannelCredentials credentials =
        tlsFiles == null ? InsecureChannelCredentials.create() : tlsFiles.reloadCredentials();
    return Grpc.newChannelBuilderForAddress(address.getHostAddress(), Endpoint.parseName(name).getPort(), credentials)
        .overrideAuthority(authority)
        .proxyDetector(target -> null);
  }

  static Thread createThread(Runnable task) {
    Thread thread = new Thread(task, "tideline-client");
    thread.setDaemon(true);
    return thread;
  }

  /** Returns the milliseconds since the creation of the client. */
  double getTime() {
    return (System.nanoTime() - creationNanos) / 1e6;
  }

  /** Starts a snapshot read without operations. */
  Request submitRead(ReadOptions.Builder readOptions) {
    return submitRequest(new Transaction(), new RequestOptions(), readOptions.build());
  }

  private Request submitRequest(Transaction transaction, RequestOptions options, ReadOptions readOptions) {
    long timeout = options.timeoutMs > 0 ? options.timeoutMs : timeoutMs;
    Request request = new Request(transaction, options, readOptions, this::runCallback, getTime(), timeout);
    synchronized (lock) {
      if (isClosed) {
        request.future.complete(request.makeInterruption(Dispatcher.CLOSED_MESSAGE));
        return request;
      }
      if (newRequests.isEmpty())
        eventLoop.execute(this::sendNewRequests);
      newRequests.add(request);
    }
    return request;
  }

  private void runCallback(Runnable callback) {
    try {
      executor.execute(callback);
    } catch (RejectedExecutionException exception) {
      // A full or stopped executor must not lose the outcome of a request.
      ForkJoinPool.commonPool().execute(callback);
    }
  }

  private void sendNewRequests() {
    List<Request> requests;
    synchronized (lock) {
      requests = newRequests;
      newRequests = new ArrayList<>();
    }
    requests.forEach(dispatcher::submitRequest);
    if (isTickScheduled) {
      dispatcher.sendQueuedRequests(getTime());
    } else {
      runTick();
    }
  }

  private void runTick() {
    isTickScheduled = dispatcher.handleTick(getTime());
    if (isTickScheduled)
      eventLoop.schedule(this::runTick, TICK_INTERVAL_MS, TimeUnit.MILLISECONDS);
  }
}
