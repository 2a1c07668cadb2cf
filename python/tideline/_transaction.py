"""The builder of a transaction."""

import operator
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Any

from ._result import Row
from .v1 import tideline_pb2 as proto

# A str is encoded as UTF-8.
Bytes = bytes | str

_Operation = proto.Operation


def encode_text(text: Bytes) -> bytes:
    return text.encode() if isinstance(text, str) else text


def _get_value_field(value: Bytes | int) -> dict[str, Any]:
    if value is None:
        raise TypeError("value is None; expected bytes, str or int")
    return {"integer_value": value} if isinstance(value, int) else {"bytes_value": encode_text(value)}


@dataclass(frozen=True)
class ScanRange:
    """Selects at most `limit` rows from the items in [start, end). An empty `end` means no upper bound."""

    start: Bytes = b""
    end: Bytes = b""
    limit: int = 1000
    # Returns the last rows of the range, in descending order.
    reverse: bool = False

    @staticmethod
    def from_prefix(prefix: Bytes, limit: int = 1000, reverse: bool = False) -> "ScanRange":
        """Return the range of the items that begin with `prefix`."""
        stem = encode_text(prefix).rstrip(b"\xff")
        return ScanRange(prefix, stem and stem[:-1] + bytes([stem[-1] + 1]), limit, reverse)


class Transaction:
    """Operations on keys (partition, item) that execute in order and atomically.

    Operations are indexed from 0 in the order of the calls. Each method returns the transaction.
    """

    def __init__(self) -> None:
        self._message = proto.Transaction()
        self._operations = self._message.operations
        self.has_writes = False

    def __len__(self) -> int:
        return len(self._operations)

    def get(self, partition: Bytes, item: Bytes) -> "Transaction":
        return self._add_operation(_Operation.GET, partition, item)

    def scan(self, partition: Bytes, scan_range: ScanRange = ScanRange()) -> "Transaction":
        return self._add_range_operation(_Operation.SCAN, partition, scan_range, ())

    def put(self, partition: Bytes, item: Bytes, value: Bytes | int) -> "Transaction":
        return self._add_operation(_Operation.PUT, partition, item, **_get_value_field(value))

    def put_stamped(self, partition: Bytes, item_prefix: Bytes, value: Bytes | int) -> "Transaction":
        """Write under `item_prefix` + the commit's stamp + the operation index, so rows sort by commit."""
        return self._add_operation(_Operation.STAMPED_PUT, partition, item_prefix, **_get_value_field(value))

    def delete(self, partition: Bytes, item: Bytes) -> "Transaction":
        return self._add_operation(_Operation.DELETE, partition, item)

    def append(self, partition: Bytes, item: Bytes, value: Bytes) -> "Transaction":
        return self._add_operation(_Operation.APPEND, partition, item, bytes_value=encode_text(value))

    def add(
        self,
        partition: Bytes,
        item: Bytes,
        amount: int,
        *,
        min: int | None = None,
        max: int | None = None,
        must_exist: bool = False,
    ) -> "Transaction":
        """Add to an integer, and reject the transaction unless the result is within [min, max].

        An absent key counts as 0, unless `must_exist` is set.
        """
        return self._add_operation(
            _Operation.ADD,
            partition,
            item,
            amount=operator.index(amount),
            min=min,
            max=max,
            must_exist=must_exist,
        )

    def check_equals(self, partition: Bytes, item: Bytes, expected: Bytes | int | None) -> "Transaction":
        """Reject the transaction unless the key has the value `expected`. None means absent."""
        if expected is None:
            return self.check_absent(partition, item)
        return self._add_operation(_Operation.CHECK_EQUALS, partition, item, **_get_value_field(expected))

    def check_exists(self, partition: Bytes, item: Bytes) -> "Transaction":
        return self._add_operation(_Operation.CHECK_EXISTS, partition, item)

    def check_absent(self, partition: Bytes, item: Bytes) -> "Transaction":
        return self._add_operation(_Operation.CHECK_ABSENT, partition, item)

    def check_range(
        self, partition: Bytes, scan_range: ScanRange, expected_rows: Iterable[Row]
    ) -> "Transaction":
        """Reject the transaction unless scan(partition, scan_range) returns exactly `expected_rows`."""
        return self._add_range_operation(_Operation.CHECK_RANGE, partition, scan_range, expected_rows)

    def extend(self, other: "Transaction") -> "Transaction":
        """Append all operations of `other`."""
        self._message.MergeFromString(other.encode_operations())
        self.has_writes |= other.has_writes
        return self

    def get_id_partition(self) -> bytes:
        """Return the partition that stores the request id: that of the first operation."""
        partition: bytes = self._operations[0].partition if self._operations else b""
        return partition

    def encode_operations(self) -> bytes:
        """Return the message tideline.v1.Transaction with only its operations."""
        encoded: bytes = self._message.SerializeToString()
        return encoded

    def _add_operation(
        self, kind: proto.Operation.Kind, partition: Bytes, item: Bytes, **fields: Any
    ) -> "Transaction":
        self._operations.add(kind=kind, partition=encode_text(partition), item=encode_text(item), **fields)
        if _Operation.PUT <= kind <= _Operation.STAMPED_PUT:
            self.has_writes = True
        return self

    def _add_range_operation(
        self,
        kind: proto.Operation.Kind,
        partition: Bytes,
        scan_range: ScanRange,
        expected_rows: Iterable[Row],
    ) -> "Transaction":
        return self._add_operation(
            kind,
            partition,
            scan_range.start,
            end_item=encode_text(scan_range.end),
            limit=scan_range.limit,
            reverse=scan_range.reverse,
            expected_entries=[
                proto.Entry(item=item, **_get_value_field(value)) for item, value in expected_rows
            ],
        )


def make_look_up(partition: Bytes, request_id: Bytes) -> Transaction:
    return Transaction()._add_operation(_Operation.LOOK_UP, partition, request_id)
