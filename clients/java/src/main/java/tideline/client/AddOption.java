package tideline.client;

import java.util.function.BiConsumer;
import tideline.v1.Operation;

/** A condition under which an add rejects its transaction. */
public final class AddOption {
  final BiConsumer<Transaction, Operation.Builder> encoder;

  private AddOption(BiConsumer<Transaction, Operation.Builder> encoder) {
    this.encoder = encoder;
  }

  /** The result must not be less than {@code bound}. */
  public static AddOption min(long bound) {
    return new AddOption((transaction, add) -> add.setMin(bound));
  }

  public static AddOption min(Expression bound) {
    return new AddOption((transaction, add) -> add.setMinExpression(bound.encodeFor(transaction)));
  }

  /** The result must not be greater than {@code bound}. */
  public static AddOption max(long bound) {
    return new AddOption((transaction, add) -> add.setMax(bound));
  }

  public static AddOption max(Expression bound) {
    return new AddOption((transaction, add) -> add.setMaxExpression(bound.encodeFor(transaction)));
  }

  /** The key must exist. Otherwise an absent key counts as 0. */
  public static AddOption mustExist() {
    return new AddOption((transaction, add) -> add.setMustExist(true));
  }
}
