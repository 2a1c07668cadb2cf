package tideline.client;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Grpc;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import tideline.v1.FeedBatch;
import tideline.v1.FeedRequest;

/** One call of {@link Client#readFeed}. docs/internals/clients.md describes its loop, which all libraries share. */
final class FeedReader {
  private static final MethodDescriptor<FeedRequest, FeedBatch> READ_FEED = NodeStream.describeMethod(
      "Feed/ReadFeed", MethodDescriptor.MethodType.SERVER_STREAMING, FeedRequest.parser(), FeedBatch.parser());
  /** A stream is replaced if it has no batch for this long plus the failover timeout. */
  private static final long MAX_BATCH_INTERVAL_MS = 4000;
  private static final long RETRY_DELAY_MS = 200;

  private final Client client;
  private final FeedRequest.Builder request;
  private final Predicate<FeedBatch> consumer;
  private final List<String> addresses = new ArrayList<>();
  private double lastBatchTime;
  private String lastFailure = "";

  FeedReader(Client client, FeedRequest request, Predicate<FeedBatch> consumer) {
    this.client = client;
    this.request = request.toBuilder();
    this.consumer = consumer;
    if (request.getClusterId().isEmpty())
      this.request.setClusterId(client.clusterId);
  }

  void readBatches() throws InterruptedException {
    lastBatchTime = client.getTime();
    while (true) {
      addresses.addAll(client.endpoints);
      while (!addresses.isEmpty()) {
        if (readStream(addresses.remove(0)))
          return;
      }
      if (client.getTime() - lastBatchTime >= client.timeoutMs)
        throw new FeedException(FeedException.Kind.UNAVAILABLE, "the change feed is unavailable (" + lastFailure + ")");
      Thread.sleep(RETRY_DELAY_MS);
    }
  }

  /** Returns true if the feed has ended. */
  private boolean readStream(String address) throws InterruptedException {
    client.checkOpen();
    InetSocketAddress name = Endpoint.parseName(address);
    ManagedChannel channel = Grpc.newChannelBuilderForAddress(name.getHostString(), name.getPort(), client.credentials)
                                 .overrideAuthority(client.serverName.isEmpty() ? address : client.serverName)
                                 .maxInboundMessageSize(Integer.MAX_VALUE)
                                 .proxyDetector(target -> null)
                                 .build();
    try {
      // Each event is a FeedBatch, or the Status that ends the call.
      BlockingQueue<Object> events = new LinkedBlockingQueue<>();
      ClientCall<FeedRequest, FeedBatch> call = startCall(channel, events);
      boolean hasBatch = false;
      while (true) {
        Object event = events.poll(MAX_BATCH_INTERVAL_MS + client.failoverTimeoutMs, TimeUnit.MILLISECONDS);
        if (!(event instanceof FeedBatch batch)) {
          Status status = event == null ? Status.UNAVAILABLE.withDescription("the server is silent") : (Status) event;
          if (!status.isOk())
            recordFailure(address, status);
          return status.isOk() && hasBatch;
        }
        call.request(1);
        addresses.addAll(0, batch.getServerAddressesList());
        if (batch.getServerAddressesCount() > 0)
          continue;
        if (!consumer.test(batch))
          return true;
        client.checkOpen();
        request.setCursor(batch.getCursor());
        lastBatchTime = client.getTime();
        hasBatch = true;
      }
    } finally {
      channel.shutdownNow();
    }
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

  /** Throws unless another server may succeed. */
  private void recordFailure(String address, Status status) {
    switch (status.getCode()) {
      case OUT_OF_RANGE:
        throw new FeedException(FeedException.Kind.OUT_OF_RANGE, status.getDescription());
      case INVALID_ARGUMENT:
      case PERMISSION_DENIED:
      case UNAUTHENTICATED:
        throw new FeedException(FeedException.Kind.REFUSED, status.getDescription());
      default:
        lastFailure =
            address + ": " + status.getDescription() + (status.getCause() == null ? "" : ": " + status.getCause());
    }
  }
}
