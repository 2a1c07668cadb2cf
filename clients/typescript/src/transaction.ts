import { api } from "./api";
import { type Bytes, checkOptions, convertBytes, convertInteger, type Integer, type OptionTypes } from "./arguments";
import { Expression, type Operand, Read } from "./expression";

const { Kind } = api.Operation;
const MAX_SCAN_LIMIT = 10_000;

/** The transaction is rejected unless the result of the add is within [min, max]. */
export interface AddOptions {
  min?: Operand;
  max?: Operand;
  /** Rejects the transaction if the key is absent. Otherwise an absent key counts as 0. */
  mustExist?: boolean;
}

/** Selects the rows of one partition whose items are in [start, end), or else begin with `prefix`. */
export interface Range {
  start?: Bytes;
  /** Empty or undefined means no upper bound. */
  end?: Bytes;
  prefix?: Bytes;
  /** The maximum number of rows, up to 10,000. Without one, a range with more rows rejects the transaction. */
  limit?: number;
  /** Returns the last rows of the range, in descending order. */
  reverse?: boolean;
}

const ADD_OPTION_TYPES: OptionTypes<AddOptions> = { min: "any", max: "any", mustExist: "boolean" };
const RANGE_TYPES: OptionTypes<Range> = {
  start: "any",
  end: "any",
  prefix: "any",
  limit: "number",
  reverse: "boolean",
};

function getBounds({ start, end, prefix }: Range): [Bytes, Bytes] {
  if (prefix === undefined) return [start ?? "", end ?? ""];
  if (start !== undefined || end !== undefined) throw new TypeError("a range with a prefix cannot have start or end");
  const prefixEnd = [...convertBytes("prefix", prefix)];
  while (prefixEnd.at(-1) === 0xff) prefixEnd.pop();
  const lastByte = prefixEnd.pop();
  return [prefix, lastByte === undefined ? "" : Uint8Array.from([...prefixEnd, lastByte + 1])];
}

function encodeValue(value: Bytes | Integer): Pick<api.IEntry, "bytesValue" | "integerValue"> {
  if (typeof value === "number" || typeof value === "bigint") return { integerValue: convertInteger("value", value) };
  return { bytesValue: convertBytes("value", value) };
}

/**
 * Operations on keys (partition, item) that execute in order and atomically. They are indexed from 0 in the order of
 * the calls, which copy their arguments. An invalid argument throws, and adds no operation.
 */
export class Transaction {
  /** @internal */
  readonly operations: api.IOperation[] = [];
  /** @internal */
  hasWrites = false;

  /** The number of operations. */
  get length(): number {
    return this.operations.length;
  }

  get(partition: Bytes, item: Bytes): this {
    return this.addOperation(Kind.GET, partition, item);
  }

  /**
   * Like get, but returns a handle for the expressions of later operations. An operation may use the gets of its own
   * partition, and those of one other partition, which is the same for the whole transaction.
   */
  read(partition: Bytes, item: Bytes): Read {
    const operation = {};
    return new Read({ index: this.addOperation(Kind.GET, partition, item, operation).length - 1, operation });
  }

  scan(partition: Bytes, range: Range = {}): this {
    return this.#addRangeOperation(Kind.SCAN, partition, range, []);
  }

  put(partition: Bytes, item: Bytes, value: Bytes | Operand): this {
    return this.addOperation(Kind.PUT, partition, item, this.#encodeOperand(value));
  }

  /** Puts `value` under `itemPrefix` + the commit's stamp + the operation index, so rows sort by commit. */
  putStamped(partition: Bytes, itemPrefix: Bytes, value: Bytes | Operand): this {
    return this.addOperation(Kind.STAMPED_PUT, partition, itemPrefix, this.#encodeOperand(value));
  }

  delete(partition: Bytes, item: Bytes): this {
    return this.addOperation(Kind.DELETE, partition, item);
  }

  append(partition: Bytes, item: Bytes, suffix: Bytes): this {
    return this.addOperation(Kind.APPEND, partition, item, { bytesValue: convertBytes("suffix", suffix) });
  }

  add(partition: Bytes, item: Bytes, amount: Operand, options: AddOptions = {}): this {
    checkOptions(options, ADD_OPTION_TYPES);
    const { min, max } = options;
    const operation: api.IOperation = {};
    if (amount instanceof Expression) operation.amountExpression = this.#encodeExpression(amount);
    else operation.amount = convertInteger("amount", amount);
    if (min instanceof Expression) operation.minExpression = this.#encodeExpression(min);
    else if (min !== undefined) operation.min = convertInteger("min", min);
    if (max instanceof Expression) operation.maxExpression = this.#encodeExpression(max);
    else if (max !== undefined) operation.max = convertInteger("max", max);
    if (options.mustExist) operation.mustExist = true;
    return this.addOperation(Kind.ADD, partition, item, operation);
  }

  /** Rejects the transaction unless the key holds `expected`. null means that the key is absent. */
  checkEquals(partition: Bytes, item: Bytes, expected: Bytes | Operand | null): this {
    if (expected === null) return this.checkAbsent(partition, item);
    return this.addOperation(Kind.CHECK_EQUALS, partition, item, this.#encodeOperand(expected));
  }

  checkExists(partition: Bytes, item: Bytes): this {
    return this.addOperation(Kind.CHECK_EXISTS, partition, item);
  }

  checkAbsent(partition: Bytes, item: Bytes): this {
    return this.addOperation(Kind.CHECK_ABSENT, partition, item);
  }

  /** Rejects the transaction unless a scan of `range` returns exactly `expectedRows`. */
  checkRange(partition: Bytes, range: Range, expectedRows: readonly { item: Bytes; value: Bytes | Integer }[]): this {
    const entries = expectedRows.map(({ item, value }) => ({
      item: convertBytes("item", item),
      ...encodeValue(value),
    }));
    return this.#addRangeOperation(Kind.CHECK_RANGE, partition, range, entries);
  }

  /** Rejects the transaction if `condition` is 0. It is evaluated in `partition`. */
  check(partition: Bytes, condition: Operand): this {
    return this.addOperation(Kind.CHECK_CONDITION, partition, "", { condition: this.#encodeExpression(condition) });
  }

  /** Skips the last operation, a write or a check without a guard, if `guard` is 0. */
  onlyIf(guard: Operand): this {
    const operation = this.operations.at(-1);
    if (operation === undefined || operation.guard)
      throw new Error("onlyIf must follow an operation that has no guard");
    operation.guard = this.#encodeExpression(guard);
    return this;
  }

  /** @internal `operation` has the other fields. */
  addOperation(kind: api.Operation.Kind, partition: Bytes, item: Bytes, operation: api.IOperation = {}): this {
    operation.kind = kind;
    operation.partition = convertBytes("partition", partition);
    operation.item = convertBytes("item", item);
    this.operations.push(operation);
    this.hasWrites ||= Kind.PUT <= kind && kind <= Kind.STAMPED_PUT;
    return this;
  }

  #addRangeOperation(kind: api.Operation.Kind, partition: Bytes, range: Range, expectedEntries: api.IEntry[]): this {
    checkOptions(range, RANGE_TYPES);
    const { limit = 0, reverse } = range;
    if (!Number.isInteger(limit) || limit < 0 || limit > MAX_SCAN_LIMIT) {
      throw new RangeError(`limit is ${limit}; expected an integer from 0 to ${MAX_SCAN_LIMIT}`);
    }
    const [start, end] = getBounds(range);
    return this.addOperation(kind, partition, start, {
      endItem: convertBytes("end", end),
      limit,
      reverse,
      expectedEntries,
    });
  }

  #encodeOperand(value: Bytes | Operand): api.IOperation {
    return value instanceof Expression ? { valueExpression: this.#encodeExpression(value) } : encodeValue(value);
  }

  #encodeExpression(operand: Operand): api.IExpression {
    const { message, requiredGets } = Expression.from(operand);
    if (requiredGets.some(({ index, operation }) => this.operations[index] !== operation)) {
      throw new Error("the expression has a Read of another transaction");
    }
    return message;
  }
}
