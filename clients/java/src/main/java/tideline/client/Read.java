package tideline.client;

/**
 * A get that {@link Transaction#read} has added. As an expression it is the integer that the get returns, and
 * rejects the transaction if the key is absent or holds bytes.
 */
public final class Read extends Expression {
  Read(Transaction owner, int index) {
    super(tideline.v1.Expression.newBuilder().setResultOf(index), owner, 1);
  }

  /** Returns the operation index of the get, which is its key in the values of a result. */
  public int getIndex() {
    return message.getResultOf();
  }

  /** True if the key holds a value of either type. */
  public Expression exists() {
    return new Expression(tideline.v1.Expression.newBuilder().setExists(getIndex()), owner, 1);
  }

  /** The integer of the key, or {@code fallback} if the key is absent. */
  public Expression valueOr(Expression fallback) {
    return exists().select(this, fallback);
  }
}
