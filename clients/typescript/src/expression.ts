import type { api } from "./api";
import { convertInteger, type Integer } from "./arguments";

const MAX_NODE_COUNT = 64;

export type Operand = Expression | Integer;
type Operator = Exclude<keyof api.IExpression, "constant" | "resultOf" | "exists" | "now">;

/** An operation that a transaction must have to use an expression. */
interface RequiredGet {
  index: number;
  operation: api.IOperation;
}

/**
 * An integer that the cluster computes. A condition is true unless it is 0, and a comparison is 1 or 0. An overflow or
 * a division by zero rejects the transaction. The expressions of one operation may have 64 nodes together.
 */
export class Expression {
  /** @internal */
  readonly message: api.IExpression;
  /** @internal */
  readonly requiredGets: RequiredGet[];
  readonly #nodeCount: number;

  /** @internal */
  constructor(message: api.IExpression, requiredGets: RequiredGet[], nodeCount = 1) {
    if (nodeCount > MAX_NODE_COUNT) {
      throw new RangeError(`the expression has ${nodeCount} nodes; the limit is ${MAX_NODE_COUNT}`);
    }
    this.message = message;
    this.requiredGets = requiredGets;
    this.#nodeCount = nodeCount;
  }

  static from(operand: Operand): Expression {
    if (operand instanceof Expression) return operand;
    return new Expression({ constant: convertInteger("operand", operand) }, []);
  }

  /** The time of the cluster when the operation executes, in microseconds since 1970. */
  static getClusterTime(): Expression {
    return new Expression({ now: true }, []);
  }

  /** JavaScript's operators would compute with the object, not with the integer that it stands for. */
  [Symbol.toPrimitive](): never {
    throw new TypeError("an Expression has no value until the cluster evaluates it; use its methods, not operators");
  }

  add(other: Operand): Expression {
    return this.#applyOperator("add", other);
  }

  subtract(other: Operand): Expression {
    return this.#applyOperator("subtract", other);
  }

  negate(): Expression {
    return Expression.from(0).subtract(this);
  }

  /** The product is exact, and the quotient is rounded towards zero. */
  multiplyDivide(multiplier: Operand, divisor: Operand): Expression {
    return this.#applyOperator("multiplyDivide", multiplier, divisor);
  }

  min(other: Operand): Expression {
    return this.#applyOperator("min", other);
  }

  max(other: Operand): Expression {
    return this.#applyOperator("max", other);
  }

  isEqual(other: Operand): Expression {
    return this.#applyOperator("equal", other);
  }

  isNotEqual(other: Operand): Expression {
    return this.#applyOperator("notEqual", other);
  }

  isLess(other: Operand): Expression {
    return this.#applyOperator("less", other);
  }

  isLessOrEqual(other: Operand): Expression {
    return this.#applyOperator("lessOrEqual", other);
  }

  isGreater(other: Operand): Expression {
    return Expression.from(other).isLess(this);
  }

  isGreaterOrEqual(other: Operand): Expression {
    return Expression.from(other).isLessOrEqual(this);
  }

  /** This expression is the condition. The operand that is not selected cannot fail. */
  select(ifTrue: Operand, ifFalse: Operand): Expression {
    return this.#applyOperator("select", ifTrue, ifFalse);
  }

  and(other: Operand): Expression {
    return this.select(Expression.from(other).isNotEqual(0), 0);
  }

  or(other: Operand): Expression {
    return this.select(1, Expression.from(other).isNotEqual(0));
  }

  not(): Expression {
    return this.isEqual(0);
  }

  #applyOperator(operator: Operator, ...others: Operand[]): Expression {
    const operands = [this, ...others.map(Expression.from)];
    return new Expression(
      { [operator]: operands.map((operand) => operand.message) },
      operands.flatMap((operand) => operand.requiredGets),
      operands.reduce((nodeCount, operand) => nodeCount + operand.#nodeCount, 1),
    );
  }
}

/**
 * A get that Transaction.read has added. As an Expression it is the integer that the get returns, and rejects the
 * transaction if the key is absent or holds bytes.
 */
export class Read extends Expression {
  /** The operation index of the get, which is its key in the `values` of a result. */
  readonly index: number;

  /** @internal */
  constructor(get: RequiredGet) {
    super({ resultOf: get.index }, [get]);
    this.index = get.index;
  }

  /** True if the key holds a value of either type. */
  exists(): Expression {
    return new Expression({ exists: this.index }, this.requiredGets);
  }

  /** The integer of the key, or `fallback` if the key is absent. */
  valueOr(fallback: Operand): Expression {
    return this.exists().select(this, fallback);
  }
}
