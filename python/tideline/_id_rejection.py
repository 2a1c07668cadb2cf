"""The transaction with which a failed interactive transaction stores a rejection under its request id."""

from ._interactive import MAX_OPERATION_COUNT, Attempt, Key
from ._request import MAX_PARTITION_BYTES, MAX_TRANSACTION_BYTES
from ._transaction import Transaction
from .v1 import tideline_pb2 as proto

GUARD_ITEM_PREFIX = b"\xfftideline/request/"
_MAX_ITEM_BYTES = 1040
# The operations on id_partition, and an upper bound of their bytes.
_OWN_OPERATION_COUNT = 4
_OWN_BYTE_COUNT = _OWN_OPERATION_COUNT * (MAX_PARTITION_BYTES + _MAX_ITEM_BYTES)


def make_id_rejection(guard_key: Key, attempt: Attempt) -> Transaction:
    """Return a transaction that always fails.

    It touches the partitions of `attempt`, as far as the limits of a transaction allow, so that it finds an
    outcome of a send without id_partition there.
    """
    id_partition, guard_item = guard_key
    rejection = Transaction().check_exists(*guard_key).check_absent(*guard_key).delete(*guard_key)
    partitions = {
        operation.partition
        for part in (attempt.checks, attempt.failed_read, attempt.writes)
        for operation in proto.Transaction.FromString(part.encode_operations()).operations
        if operation.partition != id_partition and 0 < len(operation.partition) <= MAX_PARTITION_BYTES
    }
    if not partitions:
        return rejection
    byte_count = _OWN_BYTE_COUNT
    for partition in sorted(partitions):
        byte_count += len(partition) + len(guard_item)
        if len(rejection) + 1 == MAX_OPERATION_COUNT or byte_count > MAX_TRANSACTION_BYTES:
            break
        # As a write, it leaves a shadow row, which excludes a delayed send without id_partition.
        rejection.delete(partition, guard_item)
    # The body may have failed before its debit. This write never runs, but makes the send name its payer
    # (docs/applications/request-ids.md), so that it ignores the equal ids of other payers.
    return rejection.delete(id_partition, b"")
