"""The builder's encoding and the decoding of results, compared with the generated messages."""

from typing import Any

import pytest
from fake_node import FakeNode

from tideline import Client, Row, ScanRange, Transaction
from tideline.v1 import tideline_pb2 as proto

BOUNDARIES = [sign * (1 << bits) - offset for sign in (1, -1) for bits in range(63) for offset in (0, 1)]


def decode_operations(transaction: Transaction) -> list[proto.Operation]:
    return list(proto.Transaction.FromString(transaction.encode_operations()).operations)


def test_encodes_integers_of_every_length() -> None:
    for integer in [*BOUNDARIES, -(1 << 63), (1 << 63) - 1]:
        transaction = Transaction().add("p", "i", integer, min=integer, max=0, must_exist=True)
        key: dict[str, Any] = {"partition": b"p", "item": b"i"}
        bounds: dict[str, Any] = {"min": integer, "max": 0, "must_exist": True}
        assert decode_operations(transaction.put("p", "i", integer)) == [
            proto.Operation(kind=proto.Operation.ADD, amount=integer, **bounds, **key),
            proto.Operation(kind=proto.Operation.PUT, integer_value=integer, **key),
        ]


@pytest.mark.parametrize("size", [0, 127, 128, 2047, 2048, 16_383, 16_384, (1 << 21) - 1, 1 << 21])
def test_encodes_bytes_of_every_length(size: int) -> None:
    data = bytes(size)
    assert decode_operations(Transaction().append(data, data, data)) == [
        proto.Operation(kind=proto.Operation.APPEND, partition=data, item=data, bytes_value=data)
    ]


ROWS = [Row(b"", b""), Row(b"zero", 0), Row(b"negative", -300), Row(b"long", bytes(200))]
ENTRIES = [
    proto.Entry(item=b"", bytes_value=b""),
    proto.Entry(item=b"zero", integer_value=0),
    proto.Entry(item=b"negative", integer_value=-300),
    proto.Entry(item=b"long", bytes_value=bytes(200)),
]


def test_encodes_expected_rows() -> None:
    [operation] = decode_operations(Transaction().check_range("p", ScanRange(limit=7, reverse=True), ROWS))
    assert (list(operation.expected_entries), operation.limit, operation.reverse) == (ENTRIES, 7, True)


def test_decodes_absent_empty_and_zero_values() -> None:
    results = [
        proto.Result(operation_index=0),
        proto.Result(operation_index=1, bytes_value=b""),
        proto.Result(operation_index=2, integer_value=0),
        proto.Result(operation_index=3, is_scan=True, entries=ENTRIES),
    ]
    with FakeNode([proto.Answer(outcome=proto.COMMITTED, results=results)]) as node:
        with Client(node.address) as client:
            result = client.execute(Transaction().get("p", "i"), timeout=60).require_commit()
    assert (result.values, result.rows) == ({0: None, 1: b"", 2: 0}, {3: ROWS})
    assert result.rows[3][2].value == -300


@pytest.mark.parametrize(
    "partition, value, error",
    [("p", 1 << 63, ValueError), ("p", 1.5, TypeError), ("p", None, TypeError), (7, 1, TypeError)],
)
def test_refuses_bad_argument_and_stays_unchanged(partition: Any, value: Any, error: type[Exception]) -> None:
    transaction = Transaction()
    with pytest.raises(error):
        transaction.put(partition, "i", value)
    assert (len(transaction), transaction.encode_operations(), transaction.has_writes) == (0, b"", False)
