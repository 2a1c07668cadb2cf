package tideline.client;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tideline.v1.Cause;
import tideline.v1.RejectReason;

/**
 * What a client reports about a request, over all of its sends. The records share these components:
 *
 * <ul>
 *   <li>requestId: the caller's id or the generated one; empty for a transaction that does not write.
 *   <li>idPartition: a partition in which {@link Client#lookUp} finds that id.
 *   <li>values and rows: the results of the gets and of the scans, by operation index.
 *   <li>isDuplicate: an earlier send of the request id stored this outcome.
 *   <li>hasExpiredResults: values and rows of a stored commit are empty, because their retention has ended.
 *   <li>token: a value for the option token. The bytewise greater of two covers the other.
 *   <li>cause and retryAfter: the last cause that a node named, and the delay that it asked for.
 * </ul>
 */
public sealed interface Result {
  /** The transaction took effect exactly once. {@code stamp} is what putStamped appended to its prefix. */
  record Committed(ByteString requestId, ByteString idPartition, Map<Integer, Value> values,
      Map<Integer, List<Row>> rows, ByteString stamp, boolean isDuplicate, boolean hasExpiredResults, ByteString token)
      implements Result {}

  /** A snapshot read has its results, which may lack recent commits. */
  record SnapshotRead(Map<Integer, Value> values, Map<Integer, List<Row>> rows, ByteString token) implements Result {}

  /** The request certainly had no effect. */
  sealed interface Failure extends Result {}

  /** A check or a bound failed. A repeat with the same request id is rejected again. */
  record Rejected(ByteString requestId, ByteString idPartition, RejectReason reason, int failedOperation,
      boolean isDuplicate, ByteString token) implements Failure {}

  /** The request ended without effect. A write with the caller's request id never ends so. */
  record Aborted(ByteString requestId, String message, Cause cause, Duration retryAfter) implements Failure {}

  /** The request is malformed, exceeds a limit or is not authorized. */
  record Invalid(String message) implements Failure {}

  /** The request id may have committed. */
  sealed interface Unsettled extends Result {}

  /**
   * The transaction may have taken effect, or may still do so. Execute it again with its id, or look that
   * up.
   */
  record Unknown(ByteString requestId, ByteString idPartition, String message, Cause cause, Duration retryAfter)
      implements Unsettled {}

  /** The id is stored with different operations. {@code storedResult} is that of the request that owns it. */
  record IdConflict(ByteString requestId, Optional<Result> storedResult, ByteString token) implements Unsettled {}

  /**
   * The request is older than the cluster's retention of request ids, or has no request time. The last send had no
   * effect, but an earlier one may have committed.
   */
  record Expired(ByteString requestId, String message) implements Unsettled {}

  /** Returns this result. For any other outcome it throws FailedException or UnsettledException. */
  default Committed requireCommit() {
    return requireOutcome(Committed.class);
  }

  /** Returns this result. For any other outcome it throws FailedException or UnsettledException. */
  default SnapshotRead requireSnapshot() {
    return requireOutcome(SnapshotRead.class);
  }

  private <T> T requireOutcome(Class<T> expected) {
    if (this instanceof Failure failure)
      throw new FailedException(failure);
    if (this instanceof Unsettled unsettled)
      throw new UnsettledException(unsettled);
    return expected.cast(this);
  }
}
