package tideline.client;

/**
 * An immutable formula that the cluster computes. A condition is true unless it is 0, and a comparison is 1
 * or 0. An overflow or a division by zero rejects the transaction. The expressions of one operation may have
 * 64 nodes together.
 */
public sealed class Expression implements Operand permits Read {
  private static final int MAX_NODE_COUNT = 64;

  final tideline.v1.Expression message;
  /** The transaction whose gets the expression uses, or null. */
  final Transaction owner;
  private final int nodeCount;

  Expression(tideline.v1.Expression.Builder message, Transaction owner, int nodeCount) {
    if (nodeCount > MAX_NODE_COUNT) {
      throw new IllegalArgumentException("the expression has " + nodeCount + " nodes; the limit is " + MAX_NODE_COUNT);
    }
    this.message = message.build();
    this.owner = owner;
    this.nodeCount = nodeCount;
  }

  public static Expression of(long constant) {
    return new Expression(tideline.v1.Expression.newBuilder().setConstant(constant), null, 1);
  }

  /** The time of the cluster when the operation executes, in microseconds since 1970. */
  public static Expression getClusterTime() {
    return new Expression(tideline.v1.Expression.newBuilder().setNow(true), null, 1);
  }

  public Expression add(Expression other) {
    return applyOperator(tideline.v1.Expression.ADD_FIELD_NUMBER, this, other);
  }

  public Expression subtract(Expression other) {
    return applyOperator(tideline.v1.Expression.SUBTRACT_FIELD_NUMBER, this, other);
  }

  public Expression min(Expression other) {
    return applyOperator(tideline.v1.Expression.MIN_FIELD_NUMBER, this, other);
  }

  public Expression max(Expression other) {
    return applyOperator(tideline.v1.Expression.MAX_FIELD_NUMBER, this, other);
  }

  public Expression isEqual(Expression other) {
    return applyOperator(tideline.v1.Expression.EQUAL_FIELD_NUMBER, this, other);
  }

  public Expression isNotEqual(Expression other) {
    return applyOperator(tideline.v1.Expression.NOT_EQUAL_FIELD_NUMBER, this, other);
  }

  public Expression isLess(Expression other) {
    return applyOperator(tideline.v1.Expression.LESS_FIELD_NUMBER, this, other);
  }

  public Expression isLessOrEqual(Expression other) {
    return applyOperator(tideline.v1.Expression.LESS_OR_EQUAL_FIELD_NUMBER, this, other);
  }

  public Expression isGreater(Expression other) {
    return other.isLess(this);
  }

  public Expression isGreaterOrEqual(Expression other) {
    return other.isLessOrEqual(this);
  }

  public Expression negate() {
    return of(0).subtract(this);
  }

  /** The product is exact, and the quotient is rounded towards zero. */
  public Expression multiplyDivide(Expression multiplier, Expression divisor) {
    return applyOperator(tideline.v1.Expression.MULTIPLY_DIVIDE_FIELD_NUMBER, this, multiplier, divisor);
  }

  /** This expression is the condition. The operand that is not selected cannot fail. */
  public Expression select(Expression ifTrue, Expression ifFalse) {
    return applyOperator(tideline.v1.Expression.SELECT_FIELD_NUMBER, this, ifTrue, ifFalse);
  }

  public Expression and(Expression other) {
    return select(other.isNotEqual(of(0)), of(0));
  }

  public Expression or(Expression other) {
    return select(of(1), other.isNotEqual(of(0)));
  }

  public Expression not() {
    return isEqual(of(0));
  }

  /** Returns the message, after checking that {@code transaction} has the gets that it refers to. */
  tideline.v1.Expression encodeFor(Transaction transaction) {
    if (owner != null && owner != transaction) {
      throw new IllegalArgumentException("the expression has a Read of another transaction");
    }
    return message;
  }

  private static Expression applyOperator(int fieldNumber, Expression... operands) {
    var builder = tideline.v1.Expression.newBuilder();
    var field = builder.getDescriptorForType().findFieldByNumber(fieldNumber);
    Transaction commonOwner = null;
    int totalNodeCount = 1;
    for (Expression operand : operands) {
      if (commonOwner == null)
        commonOwner = operand.owner;
      builder.addRepeatedField(field, operand.encodeFor(commonOwner));
      totalNodeCount += operand.nodeCount;
    }
    return new Expression(builder, commonOwner, totalNodeCount);
  }
}
