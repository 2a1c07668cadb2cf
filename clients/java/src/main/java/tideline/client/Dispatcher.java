package tideline.client;

import static tideline.client.Endpoint.NEVER;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import tideline.v1.AbortReason;
import tideline.v1.Answer;
import tideline.v1.Cause;
import tideline.v1.ExecuteBatch;
import tideline.v1.Outcome;
import tideline.v1.ReadOptions;

/**
 * Applies the retry rule (docs/applications/retries.md) to a client's requests: a state machine without I/O.
 */
final class Dispatcher {
  static final String CLOSED_MESSAGE = "the client is closed";

  /** A node accepts messages of 16 MiB. The remainder is for the fields that each send adds. */
  private static final int MAX_REQUEST_BYTES = (16 << 20) - 2048;
  /** A batch is larger only if it has a single request. */
  private static final int MAX_BATCH_BYTES = 1 << 20;
  private static final int MAX_BATCH_REQUEST_COUNT = 65_536;
  private static final long MIN_RESEND_DELAY_MS = 10;
  /** A connection without a message for this many failover timeouts is replaced, even if no other works. */
  private static final int SILENCE_TIMEOUTS = 10;

  final EndpointSet endpointSet;

  /** All unfinished requests. Each is queued, delayed, or among the sends of an endpoint. */
  private final Set<Request> requests = new LinkedHashSet<>();
  private final Set<Request> queuedRequests = new LinkedHashSet<>();
  private final Set<Request> delayedRequests = new LinkedHashSet<>();
  /** No deadline is earlier. */
  private double nextExpiryTime = NEVER;
  private double lastActiveTime;
  private long lastTag;
  private ByteString highestToken = ByteString.EMPTY;
  private final ResendPacer resendPacer;
  /** A request that an overload ends in the queue reports it. */
  private Answer lastRefusal;

  Dispatcher(EndpointSet endpointSet, int resendBudget) {
    this.endpointSet = endpointSet;
    resendPacer = new ResendPacer(resendBudget);
  }

  void submitRequest(Request request) {
    requests.add(request);
    (request.isPinRenewal() ? delayedRequests : queuedRequests).add(request);
    nextExpiryTime = Math.min(nextExpiryTime, request.deadline);
    lastActiveTime = request.startTime;
    int size = request.message.getSerializedSize();
    if (size > MAX_REQUEST_BYTES) {
      finishRequest(
          request, new Result.Invalid("the request has " + size + " bytes; the limit is " + MAX_REQUEST_BYTES));
    }
  }

  /** Like a request, it needs a tick. */
  FeedReader.Targets listFeedTargets(double now) {
    lastActiveTime = now;
    return endpointSet.listFeedTargets(now);
  }

  /** Does all that depends on time. Returns false if no tick is needed before the next request. */
  boolean handleTick(double now) {
    if (!requests.isEmpty())
      lastActiveTime = now;
    boolean isIdle = now - lastActiveTime >= EndpointSet.IDLE_TIMEOUTS * endpointSet.failoverTimeout;
    if (now >= nextExpiryTime)
      expireRequests(now);
    endpointSet.updateConnections(now, isIdle);
    for (Endpoint endpoint : endpointSet.endpoints) abandonStalledSends(endpoint, now);
    for (Request request : List.copyOf(delayedRequests)) {
      if (now >= request.sendTime)
        resendRequest(request, now);
    }
    sendQueuedRequests(now);
    endLateQueuedRequests(now);
    return !isIdle;
  }

  void sendQueuedRequests(double now) {
    Endpoint endpoint = endpointSet.current;
    while (!queuedRequests.isEmpty() && endpoint.health.isOpen && endpoint.connection.isWritable()) {
      List<Request> batch = new ArrayList<>();
      int byteCount = 0;
      for (var iterator = queuedRequests.iterator(); iterator.hasNext();) {
        Request request = iterator.next();
        byteCount += request.message.getSerializedSize();
        if (!batch.isEmpty() && byteCount > MAX_BATCH_BYTES || batch.size() == MAX_BATCH_REQUEST_COUNT)
          break;
        iterator.remove();
        batch.add(request);
      }
      sendBatch(batch, endpoint, now);
    }
  }

  void handleAnswers(Endpoint endpoint, List<Answer> answers, double now) {
    endpoint.health.silentSince = NEVER;
    for (Answer answer : answers) {
      Request request = endpoint.sends.get(answer.getTag());
      if (answer.getProvisional()) {
        if (request != null)
          request.handleProvisionalAnswer(answer);
        continue;
      }
      // A node that is cut off from the cluster can still answer snapshot reads.
      boolean isStrict =
          EndpointSet.isProbeTag(answer.getTag()) || request != null && !request.message.hasReadOptions();
      if (isStrict && (Answers.isExecuted(answer) || answer.getOutcome() == Outcome.NOT_FOUND)) {
        endpointSet.recordConfirmation(endpoint, answer.getTag(), request, now);
      }
      if (request != null)
        handleFinalAnswer(request, answer, now);
    }
    if (!endpoint.sends.isEmpty())
      endpoint.health.expectAnswer(now);
  }

  /**
   * Resends what the endpoint has not answered. {@code isDenied}: the node refused the client's certificate.
   */
  void handleConnectionEnd(Endpoint endpoint, String failure, boolean isDenied, double now) {
    for (Request request : List.copyOf(endpoint.sends.values())) scheduleResend(request, 0, now);
    endpointSet.closeConnection(endpoint, failure, now);
    if (!isDenied || endpoint != endpointSet.current)
      return;
    for (Request request : List.copyOf(queuedRequests)) finishDeniedRequest(request, failure);
  }

  private void finishDeniedRequest(Request request, String cause) {
    String message = "not authorized: " + cause;
    finishRequest(request, request.mayHaveEffect() ? request.makeInterruption(message) : new Result.Invalid(message));
  }

  void close(double now) {
    for (Request request : List.copyOf(requests)) interruptRequest(request, CLOSED_MESSAGE);
    for (Endpoint endpoint : endpointSet.endpoints) endpointSet.closeConnection(endpoint, CLOSED_MESSAGE, now);
    endpointSet.closeConnection(endpointSet.secondConnection, CLOSED_MESSAGE, now);
  }

  private void expireRequests(double now) {
    nextExpiryTime = NEVER;
    for (Request request : List.copyOf(requests)) {
      if (request.deadline <= now) {
        interruptRequest(request, "the timeout passed");
      } else {
        nextExpiryTime = Math.min(nextExpiryTime, request.deadline);
      }
    }
  }

  /** A node that reads the stream more slowly than requests arrive cannot refuse the surplus, which waits here. */
  private void endLateQueuedRequests(double now) {
    List<Request> lateRequests = queuedRequests.stream()
                                     .filter(request -> request.abortCount == request.sendCount)
                                     .takeWhile(request -> resendPacer.checkQueueLateness(request, now))
                                     .toList();
    for (Request request : lateRequests) {
      request.lastAnswer = lastRefusal;
      interruptRequest(request, "the cluster is overloaded, and the node reads requests too slowly");
    }
  }

  private void abandonStalledSends(Endpoint endpoint, double now) {
    boolean isReplaced = endpoint != endpointSet.current && !endpoint.sends.isEmpty();
    double stallDuration =
        isReplaced ? endpoint.health.getStallDuration(now) : (now - endpoint.health.silentSince) / SILENCE_TIMEOUTS;
    double timeoutCount = stallDuration / endpointSet.failoverTimeout;
    if (timeoutCount < 1)
      return;
    // A large transfer on a slow link cannot be told from a stall, so each further send gets more time.
    List<Request> stalledRequests = new ArrayList<>(endpoint.sends.values());
    stalledRequests.removeIf(request -> timeoutCount < Math.pow(4, request.stallCount));
    // Without a replacement, the resends would use the same connection.
    if (!isReplaced && stalledRequests.size() < endpoint.sends.size())
      return;
    for (Request request : stalledRequests) {
      request.stallCount++;
      scheduleResend(request, 0, now);
    }
    if (endpoint.sends.isEmpty()) {
      endpointSet.closeConnection(endpoint, "the node confirmed nothing within the failover timeout", now);
    }
  }

  private void resendRequest(Request request, double now) {
    if (request.isPinRenewal()) {
      // It bypasses the queue and the pacer, because the pin would expire behind a backlog.
      if (endpointSet.current.health.isOpen && delayedRequests.remove(request))
        sendBatch(List.of(request), endpointSet.current, now);
      return;
    }
    AbortReason reason = request.lastAnswer == null ? null : request.lastAnswer.getAbortReason();
    if (reason == AbortReason.OVERLOADED && resendPacer.checkLateness(request, now)) {
      interruptRequest(request, "the cluster is overloaded, and a resend could not be confirmed before the timeout");
      return;
    }
    if (reason == AbortReason.OVERLOADED && !resendPacer.permitResend(requests.size() - delayedRequests.size()))
      return;
    delayedRequests.remove(request);
    // Every second resend of a request that keeps failing goes to another node, which may reach its shards.
    boolean needsAlternative = reason != null && reason != AbortReason.CONFLICT && reason != AbortReason.OVERLOADED
        && request.sendCount % 2 == 1 && now - request.startTime >= 2 * endpointSet.failoverTimeout;
    Endpoint alternative = needsAlternative ? endpointSet.findAlternative(request.sendCount / 2, now) : null;
    if (alternative == null) {
      queuedRequests.add(request);
    } else {
      sendBatch(List.of(request), alternative, now);
    }
  }

  private void sendBatch(List<Request> batchRequests, Endpoint endpoint, double now) {
    ExecuteBatch.Builder batch = ExecuteBatch.newBuilder();
    for (Request request : batchRequests) {
      if (now >= request.deadline || request.future.isDone()) {
        interruptRequest(request, "the timeout passed");
        continue;
      }
      lastTag += 2;
      request.endpoint = endpoint;
      request.tag = lastTag;
      request.sendTime = now;
      request.sendCount++;
      endpoint.sends.put(lastTag, request);
      var send = request.message.toBuilder().setTag(lastTag);
      // The last quarter is for the final answer, which tells an aborted request from an unknown one.
      send.setResendTimeoutMs((int) (long) ((request.deadline - now) * 0.75));
      if (request.hasWrites && !highestToken.isEmpty())
        send.addTokens(highestToken);
      batch.addTransactions(send);
    }
    if (batch.getTransactionsCount() > 0)
      endpoint.writeBatch(batch.build(), now);
  }

  private void handleFinalAnswer(Request request, Answer answer, double now) {
    request.lastAnswer = answer;
    if (ByteString.unsignedLexicographicalComparator().compare(answer.getToken(), highestToken) > 0) {
      highestToken = answer.getToken();
    }
    Outcome outcome = answer.getOutcome();
    boolean isRefusedId = outcome == Outcome.ID_CONFLICT || outcome == Outcome.EXPIRED;
    if (Answers.isExecuted(answer) || outcome == Outcome.SNAPSHOT || isRefusedId) {
      resendPacer.recordConfirmation();
      finishRequest(request, request.acceptLastAnswer());
    } else if (outcome == Outcome.NOT_FOUND) {
      finishRequest(request, request.makeInterruption("no outcome is stored under the request id"));
    } else if (outcome == Outcome.DENIED) {
      request.abortCount++;
      finishDeniedRequest(request, answer.getErrorMessage());
    } else if (outcome != Outcome.INVALID) {
      handleFailedSend(request, answer, now);
    } else if (request.hasWrites && request.abortCount + 1 < request.sendCount) {
      interruptRequest(request, "a send has no known outcome, and its resend is invalid: " + answer.getErrorMessage());
    } else {
      finishRequest(request, new Result.Invalid(answer.getErrorMessage()));
    }
  }

  /** Takes an answer that is ABORTED, UNKNOWN, or has an outcome of a later release. */
  private void handleFailedSend(Request request, Answer answer, double now) {
    if (answer.getOutcome() == Outcome.ABORTED)
      request.abortCount++;
    boolean isRefused = answer.getAbortReason() == AbortReason.OVERLOADED;
    if (isRefused) {
      lastRefusal = answer;
      resendPacer.recordRefusal(delayedRequests.size() + queuedRequests.size(), requests.size(), now);
    }
    // A request that may have taken effect is always resent, because only that settles it.
    boolean needsBudget = isRefused && request.abortCount == request.sendCount && !request.isPinRenewal();
    boolean isPinned = request.message.getReadOptions().getMode() == ReadOptions.Mode.PINNED;
    if (isPinned && answer.getCause() == Cause.CAUSE_SNAPSHOT_EXPIRED) {
      interruptRequest(request, "the pinned snapshot has expired");
    } else if (needsBudget && resendPacer.exceedsBudget(delayedRequests.size(), requests.size(), now)) {
      interruptRequest(request, "the cluster is overloaded, and the resend budget is exhausted");
    } else {
      long retryAfterMs = Integer.toUnsignedLong(answer.getRetryAfterMs());
      scheduleResend(request, Math.max(retryAfterMs, MIN_RESEND_DELAY_MS), now);
    }
  }

  private void scheduleResend(Request request, double delay, double now) {
    request.endSend();
    request.sendTime = now + delay;
    if (request.sendTime >= request.deadline) {
      interruptRequest(request, "the timeout allows no further send");
    } else {
      delayedRequests.add(request);
    }
  }

  /** Ends the request as aborted or unknown. */
  private void interruptRequest(Request request, String reason) {
    Answer answer = request.lastAnswer;
    String details = (answer == null ? "" : "last answer: " + answer.getOutcome() + ", " + answer.getCause() + "; ")
        + endpointSet.current.describeState();
    finishRequest(request, request.makeInterruption(reason + " (sends: " + request.sendCount + "; " + details + ")"));
  }

  private void finishRequest(Request request, Result result) {
    requests.remove(request);
    queuedRequests.remove(request);
    delayedRequests.remove(request);
    request.endSend();
    request.reportResult(result);
  }
}
