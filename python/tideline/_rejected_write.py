"""Decides whether a write that a node rejected also fails on another stored value of its key."""

from collections.abc import Iterable
from dataclasses import dataclass

from ._interactive import _BufferedWrite
from ._result import Rejected, RejectReason, Value
from ._transaction import Transaction
from .v1 import tideline_pb2 as proto

_Operation = proto.Operation
_MAX_VALUE_BYTES = 1 << 20
_MAX_APPENDED_BYTES = 16 << 20
# Those that fails_on can decide.
_VALUE_REASONS = (
    RejectReason.WRONG_TYPE,
    RejectReason.BELOW_MIN,
    RejectReason.ABOVE_MAX,
    RejectReason.INTEGER_OVERFLOW,
    RejectReason.MISSING_KEY,
    RejectReason.VALUE_TOO_LARGE,
)


@dataclass
class RejectedWrite:
    operation: proto.Operation
    reason: RejectReason
    # The earlier writes to the same key.
    earlier_writes: _BufferedWrite

    def fails_on(self, stored_value: Value) -> bool:
        """Return whether the write has the same reason to fail if the key starts with `stored_value`."""
        value, operation = self.earlier_writes.apply_to(stored_value), self.operation
        if isinstance(value, bytes if operation.kind == _Operation.ADD else int):
            return self.reason is RejectReason.WRONG_TYPE
        total = operation.amount + (value if isinstance(value, int) else 0)
        byte_count = len(operation.bytes_value) + (len(value) if isinstance(value, bytes) else 0)
        return {
            RejectReason.BELOW_MIN: total < operation.min,
            RejectReason.ABOVE_MAX: total > operation.max,
            RejectReason.INTEGER_OVERFLOW: not -(2**63) <= total < 2**63,
            RejectReason.MISSING_KEY: value is None,
            RejectReason.VALUE_TOO_LARGE: byte_count > _MAX_VALUE_BYTES,
        }.get(self.reason, False)


def _may_exceed_append_limit(operations: Iterable[proto.Operation]) -> bool:
    """Return whether some stored values make the appends exceed the limit of a shard or node."""
    appends = [operation for operation in operations if operation.kind == _Operation.APPEND]
    stored_bytes = len({(append.partition, append.item) for append in appends}) * _MAX_VALUE_BYTES
    return stored_bytes + sum(len(append.bytes_value) for append in appends) > _MAX_APPENDED_BYTES


def find_rejected_write(writes: Transaction, rejection: Rejected) -> RejectedWrite | None:
    """Return None unless `rejection` is that of an add or append in `writes` because of its key's value."""
    operations = proto.Transaction.FromString(writes.encode_operations()).operations
    if rejection.failed_operation >= len(operations) or rejection.reason not in _VALUE_REASONS:
        return None
    if rejection.reason is RejectReason.VALUE_TOO_LARGE and _may_exceed_append_limit(operations):
        return None
    failed = operations[rejection.failed_operation]
    if failed.kind not in (_Operation.ADD, _Operation.APPEND):
        return None
    effect = _BufferedWrite()
    for earlier in operations[: rejection.failed_operation]:
        if (earlier.partition, earlier.item) != (failed.partition, failed.item):
            continue
        if earlier.kind in (_Operation.ADD, _Operation.APPEND):
            effect.deltas.append(earlier.amount if earlier.kind == _Operation.ADD else earlier.bytes_value)
        elif earlier.kind == _Operation.DELETE:
            effect = _BufferedWrite(True, None)
        elif earlier.kind == _Operation.PUT:
            is_integer = earlier.HasField("integer_value")
            effect = _BufferedWrite(True, earlier.integer_value if is_integer else earlier.bytes_value)
    return RejectedWrite(failed, rejection.reason, effect)
