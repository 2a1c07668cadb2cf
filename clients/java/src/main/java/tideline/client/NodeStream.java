package tideline.client;

import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import tideline.v1.AnswerBatch;
import tideline.v1.ClusterDescription;
import tideline.v1.DescribeRequest;
import tideline.v1.ExecuteBatch;

/** One ExecuteStream call on a TCP connection of its own. It passes its events to the dispatcher. */
final class NodeStream implements Connection {
  private static final MethodDescriptor<DescribeRequest, ClusterDescription> DESCRIBE = describeMethod(
      "Tideline/Describe", MethodDescriptor.MethodType.UNARY, DescribeRequest.parser(), ClusterDescription.parser());
  private static final MethodDescriptor<ExecuteBatch, AnswerBatch> EXECUTE_STREAM =
      describeMethod("Tideline/ExecuteStream", MethodDescriptor.MethodType.BIDI_STREAMING, ExecuteBatch.parser(),
          AnswerBatch.parser());
  private static final int MAX_RESPONSE_BYTES = 32 << 20;

  private final Client client;
  private final Endpoint endpoint;
  private ManagedChannel channel;
  private ClientCall<ExecuteBatch, AnswerBatch> call;
  private boolean isClosed;

  private interface EventHandler {
    void handleEvent() throws IOException;
  }

  /** The artifact grpc-protobuf has the same, but depends on Google's common messages. */
  private record MessageMarshaller<T extends Message>(Parser<T> parser) implements MethodDescriptor.Marshaller<T> {
    @Override
    public InputStream stream(T message) {
      return message.toByteString().newInput();
    }

    @Override
    public T parse(InputStream input) {
      try {
        return parser.parseFrom(input.readAllBytes());
      } catch (IOException exception) {
        throw Status.INTERNAL.withCause(exception).asRuntimeException();
      }
    }
  }

  private class CallListener<T> extends ClientCall.Listener<T> {
    @Override
    public void onClose(Status status, Metadata trailers) {
      if (!status.isOk())
        reportEnd(status);
    }
  }

  NodeStream(Client client, Endpoint endpoint) {
    this.client = client;
    this.endpoint = endpoint;
    Client.createThread(this::resolveName).start();
  }

  @Override
  public boolean isWritable() {
    return call.isReady();
  }

  @Override
  public void writeBatch(ExecuteBatch batch) {
    call.sendMessage(batch);
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    if (channel != null)
      channel.shutdownNow();
  }

  static <I extends Message, O extends Message> MethodDescriptor<I, O> describeMethod(
      String name, MethodDescriptor.MethodType type, Parser<I> request, Parser<O> response) {
    return MethodDescriptor.newBuilder(new MessageMarshaller<>(request), new MessageMarshaller<>(response))
        .setFullMethodName("tideline.v1." + name)
        .setType(type)
        .build();
  }

  /** This and buildChannel block, so they are the only methods that do not run on the client's event loop. */
  private void resolveName() {
    InetSocketAddress name = Endpoint.parseName(endpoint.name);
    try {
      List<InetAddress> addresses = List.of(InetAddress.getAllByName(name.getHostString()));
      client.eventLoop.execute(() -> reportEvent(() -> openChannel(addresses)));
    } catch (UnknownHostException exception) {
      client.eventLoop.execute(() -> reportEnd(Status.UNAVAILABLE.withCause(exception)));
    }
  }

  private void openChannel(List<InetAddress> addresses) throws UnknownHostException {
    client.dispatcher.endpointSet.assignAddresses(endpoint, addresses);
    if (endpoint.address == null)
      throw new UnknownHostException("the host has fewer addresses than before");
    InetAddress address = endpoint.address;
    Client.createThread(() -> buildChannel(address)).start();
  }

  /** It reads the TLS files, and its first call loads the classes of gRPC and TLS, which can take seconds. */
  private void buildChannel(InetAddress address) {
    try {
      // Only the dispatcher resends, so that its count of sends is exact.
      setChannel(client.makeChannelBuilder(endpoint.name, address)
                     .maxInboundMessageSize(MAX_RESPONSE_BYTES)
                     .disableRetry()
                     .executor(client.eventLoop)
                     .build());
      client.eventLoop.execute(() -> reportEvent(this::startCalls));
    } catch (IOException | RuntimeException | LinkageError exception) {
      client.eventLoop.execute(() -> reportEnd(Status.UNAVAILABLE.withCause(exception)));
    }
  }

  private synchronized void setChannel(ManagedChannel newChannel) {
    channel = newChannel;
    if (isClosed)
      channel.shutdownNow();
  }

  private void startCalls() {
    // The stream starts first, so Describe can use another connection only if the stream has ended.
    startStream();
    startDescribe();
  }

  private void startStream() {
    var listener = new CallListener<AnswerBatch>() {
      @Override
      public void onMessage(AnswerBatch batch) {
        reportEvent(() -> client.dispatcher.handleAnswers(endpoint, batch.getAnswersList(), client.getTime()));
        call.request(1);
      }

      @Override
      public void onReady() {
        reportEvent(() -> client.dispatcher.sendQueuedRequests(client.getTime()));
      }

      @Override
      public void onClose(Status status, Metadata trailers) {
        reportEnd(status.isOk() ? Status.UNAVAILABLE.withDescription("the stream ended") : status);
      }
    };
    call = channel.newCall(EXECUTE_STREAM, CallOptions.DEFAULT);
    call.start(listener, new Metadata());
    call.request(16);
  }

  private void startDescribe() {
    var listener = new CallListener<ClusterDescription>() {
      @Override
      public void onMessage(ClusterDescription description) {
        reportEvent(() -> {
          client.dispatcher.endpointSet.acceptDescription(endpoint, description);
          client.dispatcher.sendQueuedRequests(client.getTime());
        });
      }
    };
    var describeCall = channel.newCall(DESCRIBE, CallOptions.DEFAULT);
    describeCall.start(listener, new Metadata());
    describeCall.request(1);
    describeCall.sendMessage(DescribeRequest.getDefaultInstance());
    describeCall.halfClose();
  }

  private void reportEvent(EventHandler handler) {
    try {
      if (!isClosed)
        handler.handleEvent();
    } catch (IOException | RuntimeException | LinkageError exception) {
      // A LinkageError means that the class path lacks a part of gRPC, which the request's message then
      // names.
      reportEnd(Status.UNAVAILABLE.withCause(exception));
    }
  }

  private void reportEnd(Status status) {
    if (isClosed)
      return;
    Status.Code code = status.getCode();
    String failure = code + (status.getDescription() == null ? "" : ": " + status.getDescription())
        + (status.getCause() == null ? "" : ": " + status.getCause());
    boolean isDenied = code == Status.Code.PERMISSION_DENIED || code == Status.Code.UNAUTHENTICATED;
    client.dispatcher.handleConnectionEnd(endpoint, failure, isDenied, client.getTime());
  }
}
