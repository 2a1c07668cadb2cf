"""A sequential reference model of the operations, written from tideline.proto."""

import hashlib
from dataclasses import dataclass, field

from expressions import ExpressionError, resolve_operation
from stubs import Message, Operation, api

Value = bytes | int | None
Rows = list[tuple[bytes, Value]]
State = dict[tuple[bytes, bytes], Value]
Results = dict[int, Value | Rows]

MAX_VALUE_SIZE = 1 << 20


def get_value(message: Message) -> Value:
    if message.HasField("bytes_value"):
        return bytes(message.bytes_value)
    return int(message.integer_value) if message.HasField("integer_value") else None


def get_rows(entries: list[Message]) -> Rows:
    return [(entry.item, get_value(entry)) for entry in entries]


def get_results(operations: list[Message], answer: Message) -> Results:
    """Maps each operation index to its result. A look-up may set both fields, so the kind selects one."""
    scan_indexes = {index for index, operation in enumerate(operations) if operation.kind == Operation.SCAN}
    return {result.operation_index: get_rows(result.entries)
            if result.operation_index in scan_indexes else get_value(result)
            for result in answer.results}


def compute_row_weight(item: bytes | None, key: tuple[bytes, bytes], value: Value) -> int:
    """Returns the row's term in the sum of `item`, or for None in a checksum that ignores the row order."""
    if item is None:
        return int.from_bytes(hashlib.sha256(repr((key, value)).encode()).digest()[:16], "big")
    return value if key[1] == item and isinstance(value, int) else 0


def scan_state(state: State, operation: Message) -> Rows:
    partition, begin, end = operation.partition, operation.item, operation.end_item
    items = [key[1] for key in state if key[0] == partition and begin <= key[1] and (not end or key[1] < end)]
    items.sort(reverse=operation.reverse)
    return [(item, state[partition, item]) for item in items[: operation.limit or None]]


def find_add_failures(value: Value, operation: Message) -> list[int]:
    if isinstance(value, bytes):
        return [api.WRONG_TYPE]
    total = (value or 0) + operation.amount
    conditions = {
        api.MISSING_KEY: value is None and operation.must_exist,
        api.INTEGER_OVERFLOW: not -(1 << 63) <= total < 1 << 63,
        api.BELOW_MIN: operation.HasField("min") and total < operation.min,
        api.ABOVE_MAX: operation.HasField("max") and total > operation.max,
    }
    return [reason for reason, has_failed in conditions.items() if has_failed]


def find_failures(state: State, operation: Message) -> list[int]:
    """Returns every RejectReason that applies to `operation` in `state`."""
    value = state.get((operation.partition, operation.item))
    match operation.kind:
        case Operation.ADD:
            return find_add_failures(value, operation)
        case Operation.APPEND if isinstance(value, int):
            return [api.WRONG_TYPE]
        case Operation.APPEND if isinstance(value, bytes):
            return [api.VALUE_TOO_LARGE] if len(value + operation.bytes_value) > MAX_VALUE_SIZE else []
        case Operation.CHECK_EQUALS if value != get_value(operation):
            return [api.CHECK_FAILED]
        case Operation.CHECK_EXISTS if value is None:
            return [api.CHECK_FAILED]
        case Operation.CHECK_ABSENT if value is not None:
            return [api.CHECK_FAILED]
        case Operation.CHECK_RANGE if scan_state(state, operation) != get_rows(operation.expected_entries):
            return [api.CHECK_FAILED]
    return []


@dataclass
class Evaluation:
    state: State
    results: Results = field(default_factory=dict)
    # Pairs of an operation index and a RejectReason. A rejection may name any one of them.
    failures: list[tuple[int, int]] = field(default_factory=list)


def evaluate_operations(state: State, operations: list[Message], stamp: bytes) -> Evaluation:
    evaluation = Evaluation(state := dict(state))
    stamped_rows: State = {}
    for index, operation in enumerate(operations):
        key = (operation.partition, operation.item)
        try:
            operation = resolve_operation(operation, evaluation.results)
        except ExpressionError as error:
            evaluation.failures.append((index, error.reject_reason))
            continue
        if operation is None:
            continue
        if reasons := find_failures(state, operation):
            evaluation.failures += [(index, reason) for reason in reasons]
            continue
        match operation.kind:
            case Operation.GET:
                evaluation.results[index] = state.get(key)
            case Operation.SCAN:
                evaluation.results[index] = scan_state(state, operation)
            case Operation.PUT:
                state[key] = get_value(operation)
            case Operation.DELETE:
                state.pop(key, None)
            case Operation.APPEND:
                state[key] = state.get(key, b"") + operation.bytes_value
            case Operation.ADD:
                state[key] = state.get(key, 0) + operation.amount
            case Operation.STAMPED_PUT:
                stamped_rows[key[0], key[1] + stamp + index.to_bytes(2, "big")] = get_value(operation)
    state.update(stamped_rows)
    return evaluation


def apply_answer(state: State, operations: list[Message], answer: Message) -> State | None:
    """Returns the state after a confirmed transaction, or None if `state` cannot produce its `answer`."""
    evaluation = evaluate_operations(state, operations, answer.stamp)
    if answer.outcome == api.REJECTED:
        return state if (answer.failed_operation, answer.reject_reason) in evaluation.failures else None
    is_match = not evaluation.failures and evaluation.results == get_results(operations, answer)
    return evaluation.state if is_match else None
