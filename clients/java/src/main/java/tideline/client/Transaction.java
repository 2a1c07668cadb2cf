package tideline.client;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import tideline.v1.Operation;
import tideline.v1.Operation.Kind;

/**
 * Operations that execute in order and atomically. They are indexed from 0 in the order of the calls. The
 * builder is not thread-safe. A client copies the operations, so the caller may change or reuse it after a
 * call.
 */
public final class Transaction {
  final List<Operation> operations = new ArrayList<>();
  boolean hasWrites;

  public int getOperationCount() {
    return operations.size();
  }

  public Transaction get(Key key) {
    return addOperation(startOperation(Kind.GET, key));
  }

  /**
   * Like get, but returns a handle for the expressions of later operations. An operation may use the gets of
   * its own partition, and those of one other partition, which is the same for the whole transaction.
   */
  public Read read(Key key) {
    return new Read(get(key), operations.size() - 1);
  }

  public Transaction scan(Range range) {
    return addOperation(startRangeOperation(Kind.SCAN, range));
  }

  public Transaction put(Key key, Operand value) {
    return addValueOperation(Kind.PUT, key, value);
  }

  /**
   * Puts the value under {@code prefix} + the commit's stamp + the operation index, so rows sort by commit.
   */
  public Transaction putStamped(Key prefix, Operand value) {
    return addValueOperation(Kind.STAMPED_PUT, prefix, value);
  }

  public Transaction delete(Key key) {
    return addOperation(startOperation(Kind.DELETE, key));
  }

  public Transaction append(Key key, ByteString suffix) {
    return addValueOperation(Kind.APPEND, key, Value.of(suffix));
  }

  public Transaction add(Key key, long amount, AddOption... options) {
    return addOperation(startOperation(Kind.ADD, key).setAmount(amount), options);
  }

  public Transaction add(Key key, Expression amount, AddOption... options) {
    return addOperation(startOperation(Kind.ADD, key).setAmountExpression(amount.encodeFor(this)), options);
  }

  /** Rejects the transaction unless the key holds {@code expected}, which may be {@link Value.Absent}. */
  public Transaction checkEquals(Key key, Operand expected) {
    return expected instanceof Value.Absent ? checkAbsent(key) : addValueOperation(Kind.CHECK_EQUALS, key, expected);
  }

  public Transaction checkExists(Key key) {
    return addOperation(startOperation(Kind.CHECK_EXISTS, key));
  }

  public Transaction checkAbsent(Key key) {
    return addOperation(startOperation(Kind.CHECK_ABSENT, key));
  }

  /** Rejects the transaction unless a scan of {@code range} returns exactly {@code expectedRows}. */
  public Transaction checkRange(Range range, List<Row> expectedRows) {
    Operation.Builder operation = startRangeOperation(Kind.CHECK_RANGE, range);
    for (Row row : expectedRows) {
      var entry = operation.addExpectedEntriesBuilder().setItem(row.item());
      if (row.value() instanceof Value.Int) {
        entry.setIntegerValue(row.value().asLong());
      } else {
        entry.setBytesValue(row.value().asBytes());
      }
    }
    return addOperation(operation);
  }

  /** Rejects the transaction if {@code condition} is 0. It is evaluated in {@code partition}. */
  public Transaction check(ByteString partition, Expression condition) {
    Operation.Builder operation = startOperation(Kind.CHECK_CONDITION, new Key(partition, ByteString.EMPTY));
    return addOperation(operation.setCondition(condition.encodeFor(this)));
  }

  public Transaction check(String partition, Expression condition) {
    return check(Arguments.encodeText("partition", partition), condition);
  }

  /** Skips the last operation, a write or a check without a guard, if {@code guard} is 0. */
  public Transaction onlyIf(Expression guard) {
    int index = operations.size() - 1;
    if (index < 0 || operations.get(index).hasGuard()) {
      throw new IllegalStateException("onlyIf must follow an operation that has no guard");
    }
    operations.set(index, operations.get(index).toBuilder().setGuard(guard.encodeFor(this)).build());
    return this;
  }

  /** The item of {@code key} is the request id. */
  static Transaction makeLookUp(Key key) {
    return new Transaction().addOperation(startOperation(Kind.LOOK_UP, key));
  }

  private static Operation.Builder startOperation(Kind kind, Key key) {
    return Operation.newBuilder().setKind(kind).setPartition(key.partition()).setItem(key.item());
  }

  private static Operation.Builder startRangeOperation(Kind kind, Range range) {
    if (range.limit() < 0)
      throw new IllegalArgumentException("limit is " + range.limit() + "; it must not be negative");
    return startOperation(kind, new Key(range.partition(), range.start()))
        .setEndItem(range.end())
        .setLimit(range.limit())
        .setReverse(range.isReverse());
  }

  private Transaction addValueOperation(Kind kind, Key key, Operand value) {
    Operation.Builder operation = startOperation(kind, key);
    if (value instanceof Value.Int integer)
      return addOperation(operation.setIntegerValue(integer.value()));
    if (value instanceof Value.Bytes bytes)
      return addOperation(operation.setBytesValue(bytes.value()));
    if (value instanceof Expression expression) {
      return addOperation(operation.setValueExpression(expression.encodeFor(this)));
    }
    throw new IllegalArgumentException("value is " + value + "; expected an integer, bytes or an expression");
  }

  private Transaction addOperation(Operation.Builder operation, AddOption... options) {
    for (AddOption option : options) option.encoder.accept(this, operation);
    operations.add(operation.build());
    hasWrites |= Kind.PUT_VALUE <= operation.getKindValue() && operation.getKindValue() <= Kind.STAMPED_PUT_VALUE;
    return this;
  }
}
