package tideline.client;

import com.google.protobuf.ByteString;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tideline.v1.ClockStep;
import tideline.v1.FeedBatch;
import tideline.v1.FeedRequest;

/** One call of {@link Client#readFeed}. docs/internals/clients.md describes its loop, which all libraries share. */
final class FeedReader {
  private static final MethodDescriptor<FeedRequest, FeedBatch> READ_FEED = NodeStream.describeMethod(
      "Feed/ReadFeed", MethodDescriptor.MethodType.SERVER_STREAMING, FeedRequest.parser(), FeedBatch.parser());
  /** A stream is replaced if it has no batch for this long plus the failover timeout. */
  private static final long MAX_BATCH_INTERVAL_MS = 4000;
  /** A large batch on a slow link cannot be told from silence, so the next stream waits this many times as long. */
  private static final int BATCH_TIMEOUT_FACTOR = 4;
  private static final long MAX_BATCH_TIMEOUT_MS = 86_400_000;
  private static final long RETRY_DELAY_MS = 200;
  private static final Status SILENCE = Status.UNAVAILABLE.withDescription("the server is silent");

  /** The HOST:PORT of a node or an archiver, and an address of its host or null. */
  record Target(String name, InetAddress address) {}

  /** The cluster id is empty if it is not yet known. The current node is first. */
  record Targets(String clusterId, List<Target> nodes) {}

  private final double startTime;
  private final Client client;
  private final FeedRequest.Builder request;
  private final Predicate<FeedBatch> consumer;
  /** The archivers that a node has named and the addresses of a name, unless they have been tried since. */
  private final List<Target> pendingTargets = new ArrayList<>();
  private final Set<Target> askedNodes = new HashSet<>();
  /** Since the last stream, or the last list before the timeout. A later list counts for all nodes. */
  private int nodeAttemptCount;
  private int nodeCount;
  private final double silenceTimeoutMs;
  private double batchTimeoutMs;
  private double lastStreamTime;
  private ByteString failedCursor;

  FeedReader(Client client, FeedRequest request, Predicate<FeedBatch> consumer) {
    this.client = client;
    this.request = request.toBuilder();
    this.consumer = consumer;
    startTime = client.getTime();
    lastStreamTime = startTime;
    silenceTimeoutMs = MAX_BATCH_INTERVAL_MS + client.failoverTimeoutMs;
    batchTimeoutMs = silenceTimeoutMs;
  }

  void readBatches() throws InterruptedException {
    while (true) {
      Targets targets = client.listFeedTargets();
      if (request.getClusterId().isEmpty())
        request.setClusterId(targets.clusterId);
      nodeCount = targets.nodes.size();
      Target target = takeTarget(targets.nodes);
      try {
        if (target == null) {
          Thread.sleep(RETRY_DELAY_MS);
        } else if (target.address == null) {
          resolveName(target.name);
        } else if (readStream(target)) {
          return;
        }
      } catch (IOException exception) {
        handleFailure(target, Status.UNAVAILABLE.withDescription(exception.getMessage()));
      }
    }
  }

  /** Returns null at the end of each round over the nodes. */
  private Target takeTarget(List<Target> nodes) {
    if (!pendingTargets.isEmpty())
      return pendingTargets.remove(0);
    for (Target node : nodes) {
      if (askedNodes.add(node)) {
        nodeAttemptCount++;
        return node;
      }
    }
    askedNodes.clear();
    return null;
  }

  private void resolveName(String name) throws UnknownHostException {
    InetSocketAddress hostAndPort = Endpoint.parseName(name);
    if (hostAndPort == null)
      throw new UnknownHostException("the address is not HOST:PORT");
    InetAddress[] addresses = InetAddress.getAllByName(hostAndPort.getHostString());
    pendingTargets.addAll(0, Stream.of(addresses).map(address -> new Target(name, address)).toList());
  }

  /** Returns true if the feed has ended. */
  private boolean readStream(Target target) throws InterruptedException, IOException {
    ManagedChannel channel =
        client.makeChannelBuilder(target.name, target.address).maxInboundMessageSize(Integer.MAX_VALUE).build();
    try {
      // Each event is a FeedBatch, or the Status that ends the call.
      BlockingQueue<Object> events = new LinkedBlockingQueue<>();
      ClientCall<FeedRequest, FeedBatch> call = startCall(channel, events);
      for (boolean hasBatch = false;; hasBatch = true) {
        double waitStart = client.getTime();
        // The first batch is always small.
        Object event = events.poll((long) (hasBatch ? batchTimeoutMs : silenceTimeoutMs), TimeUnit.MILLISECONDS);
        if (!(event instanceof FeedBatch batch)) {
          Status status = event == null ? SILENCE : (Status) event;
          if (hasBatch) {
            if (status.isOk())
              return true;
            if (event == null)
              adaptBatchTimeout(batchTimeoutMs);
            // A stream that fails again at the same cursor does not restart the timeout.
            boolean isUnavailable = event != null && status.getCode() == Status.Code.UNAVAILABLE;
            if (!(isUnavailable && request.getCursor().equals(failedCursor))) {
              lastStreamTime = client.getTime();
              nodeAttemptCount = 0;
            }
            if (isUnavailable)
              failedCursor = request.getCursor();
          }
          handleFailure(target, status);
          return false;
        }
        if (batch.getServerAddressesCount() > 0) {
          setStartTime(batch);
          pendingTargets.addAll(
              0, batch.getServerAddressesList().stream().map(name -> new Target(name, null)).toList());
          nodeAttemptCount = hasTimedOut() ? nodeAttemptCount + nodeCount : 0;
          return false;
        }
        call.request(1);
        if (!batch.getCursor().equals(request.getCursor()))
          adaptBatchTimeout(client.getTime() - waitStart);
        if (!consumer.test(batch))
          return true;
        client.checkOpen();
        request.setCursor(batch.getCursor());
      }
    } finally {
      channel.shutdownNow();
    }
  }

  private void adaptBatchTimeout(double waitMs) {
    batchTimeoutMs = Math.max(silenceTimeoutMs, Math.min(BATCH_TIMEOUT_FACTOR * waitMs, MAX_BATCH_TIMEOUT_MS));
  }

  private ClientCall<FeedRequest, FeedBatch> startCall(ManagedChannel channel, BlockingQueue<Object> events) {
    var listener = new ClientCall.Listener<FeedBatch>() {
      @Override
      public void onMessage(FeedBatch batch) {
        events.add(batch);
      }

      @Override
      public void onClose(Status status, Metadata trailers) {
        events.add(status);
      }
    };
    ClientCall<FeedRequest, FeedBatch> call = channel.newCall(READ_FEED, CallOptions.DEFAULT);
    call.start(listener, new Metadata());
    call.request(1);
    call.sendMessage(request.build());
    call.halfClose();
    return call;
  }

  // The node read its clock before the batch arrived, so no delay makes the start late.
  private void setStartTime(FeedBatch batch) {
    long ageUs = (long) (1000 * (client.getTime() - startTime));
    long advanceUs = ageUs;
    for (ClockStep step : batch.getClockStepsList()) advanceUs += step.getAge() <= ageUs ? step.getSize() : 0;
    if (request.getStartTime() == 0 && batch.getNodeTime() > advanceUs)
      request.setStartTime(batch.getNodeTime() - advanceUs);
  }

  private boolean hasTimedOut() {
    return client.getTime() - lastStreamTime >= client.timeoutMs;
  }

  /** Throws unless another server may succeed. */
  private void handleFailure(Target target, Status status) {
    switch (status.getCode()) {
      case OUT_OF_RANGE:
        throw new FeedException(FeedException.Kind.OUT_OF_RANGE, status.getDescription());
      case INVALID_ARGUMENT:
      case PERMISSION_DENIED:
      case UNAUTHENTICATED:
        throw new FeedException(FeedException.Kind.REFUSED, status.getDescription());
      default:
        if (!hasTimedOut())
          return;
        // After the timeout it asks for a new list, which lacks the archivers that have stopped, and tries that.
        // It gives up at the end of that list, or once every node has failed.
        if (nodeAttemptCount == 0)
          pendingTargets.clear();
        if (!pendingTargets.isEmpty() || nodeAttemptCount < nodeCount)
          return;
        String cause = status.getDescription() + (status.getCause() == null ? "" : ": " + status.getCause());
        throw new FeedException(
            FeedException.Kind.UNAVAILABLE, "the change feed is unavailable (" + target.name + ": " + cause + ")");
    }
  }
}
