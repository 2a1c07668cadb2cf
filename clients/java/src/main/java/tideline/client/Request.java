package tideline.client;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import tideline.v1.Answer;
import tideline.v1.Operation;
import tideline.v1.Operation.Kind;
import tideline.v1.Outcome;
import tideline.v1.ReadOptions;

/** The state of one call, over all of its sends. Times are in milliseconds. */
final class Request {
  /** The fields that are equal in all sends. */
  final tideline.v1.Transaction message;
  final boolean hasWrites;
  final CompletableFuture<Result> future = new CompletableFuture<>();

  final double startTime;
  final double deadline;
  /** The time of the send in flight, or else the earliest time of the next one. */
  double sendTime;
  /** The endpoint and the tag of the send in flight. */
  Endpoint endpoint;
  long tag;
  int sendCount;
  /** The sends that certainly had no effect. */
  int abortCount;
  /** The sends that were abandoned on a stalled connection. */
  int stallCount;
  /** The last final answer, or null. */
  Answer lastAnswer;

  private final ByteString requestId;
  private final ByteString idPartition;
  /** Another process may send the same request id. */
  private final boolean hasCallerId;
  private final Executor executor;
  private final Consumer<Result> onProvisional;
  private final Runnable onRollback;
  /** The outcome of the provisional answer that has been reported and not withdrawn, or null. */
  private Outcome provisionalOutcome;
  /** Completes when the last listener has returned. It is null before the first. */
  private CompletableFuture<Void> lastCallback;

  /** {@code readOptions} is null unless this is a snapshot read. */
  Request(Transaction transaction, RequestOptions options, ReadOptions readOptions, Executor executor, double now,
      double timeout) {
    this.executor = executor;
    startTime = now;
    deadline = now + timeout;
    hasWrites = transaction.hasWrites;
    onProvisional = options.onProvisional;
    onRollback = options.onRollback;
    var builder = tideline.v1.Transaction.newBuilder().addAllOperations(transaction.operations);
    builder.setFinalOnly(onProvisional == null && onRollback == null);
    if (readOptions != null)
      builder.setReadOptions(readOptions);
    if (!options.token.isEmpty())
      builder.addTokens(options.token);
    Operation first = transaction.operations.isEmpty() ? Operation.getDefaultInstance() : transaction.operations.get(0);
    if (hasWrites) {
      hasCallerId = !options.requestId.isEmpty();
      requestId = hasCallerId ? options.requestId : generateRequestId();
      idPartition = options.idPartition.isEmpty() ? first.getPartition() : options.idPartition;
      builder.setRequestId(requestId).setIdPartition(options.idPartition).setIdScope(options.idScope);
      builder.setRequestTime(options.requestTimeUs);
    } else {
      hasCallerId = first.getKind() == Kind.LOOK_UP;
      requestId = hasCallerId ? first.getItem() : ByteString.EMPTY;
      idPartition = hasCallerId ? first.getPartition() : ByteString.EMPTY;
    }
    message = builder.build();
  }

  boolean isPinRenewal() {
    return message.getReadOptions().getMode() == ReadOptions.Mode.PINNED && !message.getReadOptions().hasPage();
  }

  boolean mayHaveEffect() {
    return hasCallerId || abortCount < sendCount;
  }

  void handleProvisionalAnswer(Answer answer) {
    withdrawProvisionalAnswer();
    if (!Answers.isExecuted(answer))
      return;
    provisionalOutcome = answer.getOutcome();
    if (onProvisional != null) {
      runCallback(() -> onProvisional.accept(Answers.decodeAnswer(answer, requestId, idPartition)));
    }
  }

  /** Returns the result of {@code lastAnswer}, which confirms a provisional answer with its outcome. */
  Result acceptLastAnswer() {
    if (lastAnswer.getOutcome() == provisionalOutcome)
      provisionalOutcome = null;
    return Answers.decodeAnswer(lastAnswer, requestId, idPartition);
  }

  Result makeInterruption(String description) {
    Answer answer = lastAnswer == null ? Answer.getDefaultInstance() : lastAnswer;
    Duration retryAfter = Duration.ofMillis(Integer.toUnsignedLong(answer.getRetryAfterMs()));
    return mayHaveEffect() ? new Result.Unknown(requestId, idPartition, description, answer.getCause(), retryAfter)
                           : new Result.Aborted(requestId, description, answer.getCause(), retryAfter);
  }

  /** Makes the dispatcher ignore further answers to the send in flight. */
  void endSend() {
    if (endpoint != null)
      endpoint.sends.remove(tag);
    endpoint = null;
    withdrawProvisionalAnswer();
  }

  void reportResult(Result result) {
    runCallback(() -> future.complete(result));
  }

  /** Returns a UUIDv7 (RFC 9562) as 16 bytes. */
  private static ByteString generateRequestId() {
    UUID random = UUID.randomUUID();
    long highBits = System.currentTimeMillis() << 16 | 0x7000 | random.getMostSignificantBits() & 0xfff;
    return ByteString.copyFrom(
        ByteBuffer.allocate(16).putLong(highBits).putLong(random.getLeastSignificantBits()).flip());
  }

  private void withdrawProvisionalAnswer() {
    if (provisionalOutcome != null && onRollback != null)
      runCallback(onRollback);
    provisionalOutcome = null;
  }

  /** Runs {@code callback} on the executor, after the earlier callbacks of this request. */
  private void runCallback(Runnable callback) {
    Runnable task = () -> {
      try {
        callback.run();
      } catch (RuntimeException | Error exception) {
        System.getLogger("tideline").log(System.Logger.Level.ERROR, "a listener threw an exception", exception);
      }
    };
    lastCallback =
        lastCallback == null ? CompletableFuture.runAsync(task, executor) : lastCallback.thenRunAsync(task, executor);
  }
}
