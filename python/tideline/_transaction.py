"""The builder of a transaction."""

import itertools
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Self

from ._expression import Expression, Operand, ReadHandle, encode_operand, shift_references
from ._result import Row
from ._wire import Bytes as Bytes
from ._wire import convert_value, encode_sint64, encode_text, encode_varint, make_bytes_key, make_varint_key
from .v1 import tideline_pb2 as proto

_Operation = proto.Operation

_OPERATION_KEY = make_bytes_key(proto.Transaction.OPERATIONS_FIELD_NUMBER)
# By kind: the field `kind`, and the key of `partition`.
_OPERATION_PREFIXES = {
    kind: make_varint_key(_Operation.KIND_FIELD_NUMBER)
    + encode_varint(kind)
    + make_bytes_key(_Operation.PARTITION_FIELD_NUMBER)
    for kind in _Operation.Kind.values()
}
_WRITE_KINDS = range(_Operation.PUT, _Operation.STAMPED_PUT + 1)
_ITEM_KEY = make_bytes_key(_Operation.ITEM_FIELD_NUMBER)
_BYTES_VALUE_KEY = make_bytes_key(_Operation.BYTES_VALUE_FIELD_NUMBER)
_INTEGER_VALUE_KEY = make_varint_key(_Operation.INTEGER_VALUE_FIELD_NUMBER)
_AMOUNT_KEY = make_varint_key(_Operation.AMOUNT_FIELD_NUMBER)
_MIN_KEY = make_varint_key(_Operation.MIN_FIELD_NUMBER)
_MAX_KEY = make_varint_key(_Operation.MAX_FIELD_NUMBER)
_MUST_EXIST_FIELD = _Operation(must_exist=True).SerializeToString()
_GUARD_KEY = make_bytes_key(_Operation.GUARD_FIELD_NUMBER)
_CONDITION_KEY = make_bytes_key(_Operation.CONDITION_FIELD_NUMBER)
_AMOUNT_EXPRESSION_KEY = make_bytes_key(_Operation.AMOUNT_EXPRESSION_FIELD_NUMBER)
_MIN_EXPRESSION_KEY = make_bytes_key(_Operation.MIN_EXPRESSION_FIELD_NUMBER)
_MAX_EXPRESSION_KEY = make_bytes_key(_Operation.MAX_EXPRESSION_FIELD_NUMBER)
_VALUE_EXPRESSION_KEY = make_bytes_key(_Operation.VALUE_EXPRESSION_FIELD_NUMBER)
_ENTRY_KEY = make_bytes_key(_Operation.EXPECTED_ENTRIES_FIELD_NUMBER)
_ENTRY_ITEM_KEY = make_bytes_key(proto.Entry.ITEM_FIELD_NUMBER)
_ENTRY_BYTES_KEY = make_bytes_key(proto.Entry.BYTES_VALUE_FIELD_NUMBER)
_ENTRY_INTEGER_KEY = make_varint_key(proto.Entry.INTEGER_VALUE_FIELD_NUMBER)

_get_ids = itertools.count()


def _encode_entry(item: Bytes, value: Bytes | int) -> bytes:
    item, value = encode_text(item), convert_value(value)
    if isinstance(value, int):
        value_head, value = _ENTRY_INTEGER_KEY, encode_sint64(value)
    else:
        value_head = _ENTRY_BYTES_KEY + encode_varint(len(value))
    entry = b"".join((_ENTRY_ITEM_KEY, encode_varint(len(item)), item, value_head, value))
    return _ENTRY_KEY + encode_varint(len(entry)) + entry


@dataclass(frozen=True)
class ScanRange:
    """Selects the rows whose items are in [start, end). An empty `end` means no upper bound."""

    start: Bytes = b""
    end: Bytes = b""
    # The maximum number of rows, up to 10,000. 0 selects the whole range, and rejects the transaction with
    # RESULT_TOO_LARGE if that has more than 10,000 rows.
    limit: int = 0
    # Returns the last rows of the range, in descending order.
    reverse: bool = False

    @staticmethod
    def from_prefix(prefix: Bytes, limit: int = 0, reverse: bool = False) -> "ScanRange":
        """Return the range of the items that begin with `prefix`."""
        stem = encode_text(prefix).rstrip(b"\xff")
        return ScanRange(prefix, stem and stem[:-1] + bytes([stem[-1] + 1]), limit, reverse)


class Transaction:
    """Operations on keys (partition, item) that execute in order and atomically.

    Operations are indexed from 0 in the order of the calls. Each method but `read` returns the transaction.
    """

    def __init__(self) -> None:
        # Their concatenation is a v1.Transaction. Each operation has four: a key, a size, a head and a tail.
        self._encoded_parts: list[bytes] = []
        self._operation_count = 0
        self._id_partition = b""
        self._has_expressions = False
        # The required_gets of the handles that read has returned.
        self._handle_gets: set[tuple[int, int]] = set()
        self.has_writes = False

    def __copy__(self) -> Self:
        duplicate = type(self).__new__(type(self))
        vars(duplicate).update(vars(self), _encoded_parts=self._encoded_parts.copy())
        duplicate._handle_gets = self._handle_gets.copy()
        return duplicate

    def __len__(self) -> int:
        return self._operation_count

    def get(self, partition: Bytes, item: Bytes) -> "Transaction":
        return self._add_operation(_Operation.GET, partition, item)

    def read(self, partition: Bytes, item: Bytes) -> ReadHandle:
        """Like get, but return a handle for the expressions of later operations.

        An operation may use the gets of its own partition, and those of one other partition, which is the
        same for the whole transaction.
        """
        handle = ReadHandle(len(self.get(partition, item)) - 1)
        handle.required_gets = frozenset([(handle.index, next(_get_ids))])
        self._handle_gets |= handle.required_gets
        return handle

    def scan(self, partition: Bytes, scan_range: ScanRange = ScanRange()) -> "Transaction":
        return self._add_range_operation(_Operation.SCAN, partition, scan_range, ())

    def put(self, partition: Bytes, item: Bytes, value: Bytes | Operand) -> "Transaction":
        return self._add_operation(_Operation.PUT, partition, item, *self._encode_value(value))

    def put_stamped(self, partition: Bytes, item_prefix: Bytes, value: Bytes | Operand) -> "Transaction":
        """Write under `item_prefix` + the commit's stamp + the operation index, so rows sort by commit."""
        return self._add_operation(_Operation.STAMPED_PUT, partition, item_prefix, *self._encode_value(value))

    def delete(self, partition: Bytes, item: Bytes) -> "Transaction":
        return self._add_operation(_Operation.DELETE, partition, item)

    def append(self, partition: Bytes, item: Bytes, value: Bytes) -> "Transaction":
        arguments = self._encode_value(encode_text(value))
        return self._add_operation(_Operation.APPEND, partition, item, *arguments)

    def add(
        self,
        partition: Bytes,
        item: Bytes,
        amount: Operand,
        *,
        min: Operand | None = None,
        max: Operand | None = None,
        must_exist: bool = False,
    ) -> "Transaction":
        """Add to an integer, and reject the transaction unless the result is within [min, max].

        An absent key counts as 0, unless `must_exist` is set.
        """
        arguments = self._encode_integer(_AMOUNT_KEY, _AMOUNT_EXPRESSION_KEY, amount)
        if min is not None:
            arguments += self._encode_integer(_MIN_KEY, _MIN_EXPRESSION_KEY, min)
        if max is not None:
            arguments += self._encode_integer(_MAX_KEY, _MAX_EXPRESSION_KEY, max)
        if must_exist:
            arguments += _MUST_EXIST_FIELD
        return self._add_operation(_Operation.ADD, partition, item, arguments)

    def check_equals(self, partition: Bytes, item: Bytes, expected: Bytes | Operand | None) -> "Transaction":
        """Reject the transaction unless the key has the value `expected`. None means absent."""
        if expected is None:
            return self.check_absent(partition, item)
        return self._add_operation(_Operation.CHECK_EQUALS, partition, item, *self._encode_value(expected))

    def check_exists(self, partition: Bytes, item: Bytes) -> "Transaction":
        return self._add_operation(_Operation.CHECK_EXISTS, partition, item)

    def check_absent(self, partition: Bytes, item: Bytes) -> "Transaction":
        return self._add_operation(_Operation.CHECK_ABSENT, partition, item)

    def check_range(
        self, partition: Bytes, scan_range: ScanRange, expected_rows: Iterable[Row]
    ) -> "Transaction":
        """Reject the transaction unless scan(partition, scan_range) returns exactly `expected_rows`."""
        return self._add_range_operation(_Operation.CHECK_RANGE, partition, scan_range, expected_rows)

    def check(self, partition: Bytes, condition: Operand) -> "Transaction":
        """Reject the transaction if `condition` is 0. It is evaluated in `partition`."""
        self._has_expressions = True
        arguments = self._encode_operand(_CONDITION_KEY, condition)
        return self._add_operation(_Operation.CHECK_CONDITION, partition, b"", arguments)

    def only_if(self, guard: Operand) -> "Transaction":
        """Skip the last operation, a write or a check without a guard, if `guard` is 0."""
        if self._operation_count == 0:
            raise ValueError("only_if must follow the operation that it guards")
        head, tail = self._encoded_parts[-2:]
        if self._has_expressions and _Operation.FromString(head + tail).HasField("guard"):
            raise ValueError("only_if must follow an operation that has no guard")
        tail += self._encode_operand(_GUARD_KEY, guard)
        self._encoded_parts[-3:] = (encode_varint(len(head) + len(tail)), head, tail)
        self._has_expressions = True
        return self

    def extend(self, other: "Transaction") -> "Transaction":
        """Append all operations of `other`. Their expressions keep referring to its gets.

        Its handles are valid here only if this transaction was empty.
        """
        if self._operation_count == 0:
            self._handle_gets = other._handle_gets.copy()
            self._id_partition = other._id_partition
        if other._has_expressions and self._operation_count > 0:
            for operation in proto.Transaction.FromString(other.encode_operations()).operations:
                shift_references(operation, self._operation_count)
                head = operation.SerializeToString()
                self._encoded_parts += (_OPERATION_KEY, encode_varint(len(head)), head, b"")
        else:
            self._encoded_parts += other._encoded_parts
        self._has_expressions |= other._has_expressions
        self._operation_count += other._operation_count
        self.has_writes |= other.has_writes
        return self

    def get_id_partition(self) -> bytes:
        """Return the partition of the first operation, which stores the request id."""
        return self._id_partition

    def _reorder_operations(self, indexes: Iterable[int]) -> None:
        """`indexes` is a permutation of the operations, which have no expressions."""
        parts = self._encoded_parts
        self._encoded_parts = [parts[4 * index + offset] for index in indexes for offset in range(4)]

    def encode_operations(self) -> bytes:
        """Return the message tideline.v1.Transaction with only its operations."""
        return b"".join(self._encoded_parts)

    def _encode_operand(self, key: bytes, operand: Operand) -> bytes:
        if isinstance(operand, Expression) and (foreign_gets := operand.required_gets - self._handle_gets):
            raise ValueError(
                f"the expression has a ReadHandle of another transaction: operation {min(foreign_gets)[0]} "
                "of this transaction is not the get of that handle"
            )
        return encode_operand(key, operand)

    def _encode_integer(self, constant_key: bytes, expression_key: bytes, integer: Operand) -> bytes:
        if not isinstance(integer, Expression):
            return constant_key + encode_sint64(integer)
        self._has_expressions = True
        return self._encode_operand(expression_key, integer)

    def _encode_value(self, value: Bytes | Operand) -> tuple[bytes, bytes]:
        """Return the field in two parts, so that a large value is not copied."""
        if not isinstance(value, Expression):
            value = convert_value(value)
        if not isinstance(value, bytes):
            return self._encode_integer(_INTEGER_VALUE_KEY, _VALUE_EXPRESSION_KEY, value), b""
        return _BYTES_VALUE_KEY + encode_varint(len(value)), value

    def _add_operation(
        self,
        kind: proto.Operation.Kind,
        partition: Bytes,
        item: Bytes,
        arguments: bytes = b"",
        tail: bytes = b"",
    ) -> "Transaction":
        """`arguments` and then `tail` are the encoded fields that follow the item."""
        partition, item = encode_text(partition), encode_text(item)
        prefix, partition_size = _OPERATION_PREFIXES[kind], encode_varint(len(partition))
        item_size = encode_varint(len(item))
        head = b"".join((prefix, partition_size, partition, _ITEM_KEY, item_size, item, arguments))
        self._encoded_parts += (_OPERATION_KEY, encode_varint(len(head) + len(tail)), head, tail)
        if self._operation_count == 0:
            self._id_partition = partition
        self._operation_count += 1
        if kind in _WRITE_KINDS:
            self.has_writes = True
        return self

    def _add_range_operation(
        self,
        kind: proto.Operation.Kind,
        partition: Bytes,
        scan_range: ScanRange,
        expected_rows: Iterable[Row],
    ) -> "Transaction":
        arguments = _Operation(
            end_item=encode_text(scan_range.end), limit=scan_range.limit, reverse=scan_range.reverse
        )
        entries = b"".join([_encode_entry(item, value) for item, value in expected_rows])
        return self._add_operation(kind, partition, scan_range.start, arguments.SerializeToString(), entries)


def make_look_up(partition: Bytes, request_id: Bytes) -> Transaction:
    return Transaction()._add_operation(_Operation.LOOK_UP, partition, request_id)
