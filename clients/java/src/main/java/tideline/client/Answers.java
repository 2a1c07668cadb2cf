package tideline.client;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tideline.v1.Answer;
import tideline.v1.Entry;
import tideline.v1.Outcome;

/** Converts the answers of a node to results. */
final class Answers {
  private Answers() {}

  static boolean isExecuted(Answer answer) {
    return answer.getOutcome() == Outcome.COMMITTED || answer.getOutcome() == Outcome.REJECTED;
  }

  /** Converts an answer that is COMMITTED, REJECTED, SNAPSHOT, ID_CONFLICT or EXPIRED. */
  static Result decodeAnswer(Answer answer, ByteString requestId, ByteString idPartition) {
    ByteString token = answer.getToken();
    if (answer.getOutcome() == Outcome.REJECTED) {
      return new Result.Rejected(
          requestId, idPartition, answer.getRejectReason(), answer.getFailedOperation(), answer.getDuplicate(), token);
    }
    if (answer.getOutcome() == Outcome.EXPIRED)
      return new Result.Expired(requestId, answer.getErrorMessage());
    if (answer.getOutcome() == Outcome.ID_CONFLICT) {
      Answer stored = answer.getStoredAnswer().toBuilder().setDuplicate(true).setToken(token).build();
      Result storedResult = isExecuted(stored) ? decodeAnswer(stored, requestId, answer.getIdPartition()) : null;
      return new Result.IdConflict(requestId, Optional.ofNullable(storedResult), token);
    }
    Map<Integer, Value> values = new HashMap<>();
    Map<Integer, List<Row>> rows = new HashMap<>();
    for (var read : answer.getResultsList()) {
      int index = read.getOperationIndex();
      if (read.getIsScan()) {
        rows.put(index, read.getEntriesList().stream().map(Answers::decodeRow).toList());
      } else if (read.hasIntegerValue()) {
        values.put(index, Value.of(read.getIntegerValue()));
      } else {
        values.put(index, read.hasBytesValue() ? Value.of(read.getBytesValue()) : new Value.Absent());
      }
    }
    if (answer.getOutcome() == Outcome.SNAPSHOT)
      return new Result.SnapshotRead(values, rows, token);
    return new Result.Committed(requestId, idPartition, values, rows, answer.getStamp(), answer.getDuplicate(),
        answer.getResultsExpired(), token);
  }

  private static Row decodeRow(Entry entry) {
    return new Row(
        entry.getItem(), entry.hasIntegerValue() ? Value.of(entry.getIntegerValue()) : Value.of(entry.getBytesValue()));
  }
}
