package tideline.client;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Objects;
import java.util.function.Consumer;
import tideline.v1.IdScope;

/** The settings of one call, which copies them. */
public final class RequestOptions {
  ByteString requestId = ByteString.EMPTY;
  ByteString idPartition = ByteString.EMPTY;
  IdScope idScope = IdScope.ID_SCOPE_GLOBAL;
  /** In microseconds since 1970. 0 selects the time of the id. */
  long requestTimeUs;
  ByteString token = ByteString.EMPTY;
  /** 0 selects the client's timeout. */
  long timeoutMs;
  Consumer<Result> onProvisional;
  Runnable onRollback;

  /**
   * Sets the id under which the transaction applies at most once. Without one, each call generates one, so
   * pass it whenever the program may repeat the call.
   */
  public RequestOptions setRequestId(ByteString requestId) {
    this.requestId = Arguments.requireNonEmpty("requestId", requestId);
    return this;
  }

  public RequestOptions setRequestId(String requestId) {
    return setRequestId(Arguments.encodeText("requestId", requestId));
  }

  /** Names a partition that stores the id, for a repeat that may share no written partition. */
  public RequestOptions setIdPartition(ByteString partition) {
    idPartition = Arguments.requireNonEmpty("partition", partition);
    return this;
  }

  public RequestOptions setIdPartition(String partition) {
    return setIdPartition(Arguments.encodeText("partition", partition));
  }

  /** ID_SCOPE_PARTITION declares that the id is unique only within the id partition. The default is global. */
  public RequestOptions setIdScope(IdScope idScope) {
    this.idScope = Objects.requireNonNull(idScope);
    return this;
  }

  /**
   * States when the application created the request. Keep it the same in all calls. A cluster with a retention of
   * request ids needs it unless the id is a UUIDv7, as generated ones are.
   */
  public RequestOptions setRequestTime(Instant requestTime) {
    if (!requestTime.isAfter(Instant.EPOCH))
      throw new IllegalArgumentException("requestTime is " + requestTime + "; it must be after 1970");
    requestTimeUs = ChronoUnit.MICROS.between(Instant.EPOCH, requestTime);
    return this;
  }

  /** Orders the transaction after the request of another client that returned {@code token}. */
  public RequestOptions setToken(ByteString token) {
    this.token = Objects.requireNonNull(token);
    return this;
  }

  /** Sets the time for all sends together. */
  public RequestOptions setTimeout(Duration timeout) {
    timeoutMs = Arguments.convertToMilliseconds("timeout", timeout);
    return this;
  }

  /** The listener gets a Committed or a Rejected that may still be rolled back. */
  public RequestOptions setProvisionalListener(Consumer<Result> listener) {
    onProvisional = listener;
    return this;
  }

  /** The listener runs when the last provisional answer no longer holds. */
  public RequestOptions setRollbackListener(Runnable listener) {
    onRollback = listener;
    return this;
  }
}
