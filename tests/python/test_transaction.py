"""The builder's encoding, compared with that of the generated messages."""

from typing import Any

import pytest

from tideline import Transaction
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


@pytest.mark.parametrize("size", [0, 127, 128, 16_383, 16_384, 1 << 21])
def test_encodes_bytes_of_every_length(size: int) -> None:
    data = bytes(size)
    assert decode_operations(Transaction().append(data, data, data)) == [
        proto.Operation(kind=proto.Operation.APPEND, partition=data, item=data, bytes_value=data)
    ]


@pytest.mark.parametrize(
    "partition, value, error",
    [("p", 1 << 63, ValueError), ("p", 1.5, TypeError), ("p", None, TypeError), (7, 1, TypeError)],
)
def test_refuses_bad_argument_and_stays_unchanged(partition: Any, value: Any, error: type[Exception]) -> None:
    transaction = Transaction()
    with pytest.raises(error):
        transaction.put(partition, "i", value)
    assert (len(transaction), transaction.encode_operations(), transaction.has_writes) == (0, b"", False)
