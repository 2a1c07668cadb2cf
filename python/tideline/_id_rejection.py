"""The transaction with which a failed interactive transaction stores a rejection under its request id."""

from ._interactive import MAX_OPERATION_COUNT, Attempt
from ._request import MAX_PARTITION_BYTES, MAX_TRANSACTION_BYTES
from ._transaction import Transaction
from .v1 import tideline_pb2 as proto


def make_id_rejection(id_partition: bytes, attempt: Attempt, stores_where_read: bool) -> Transaction:
    """Return the operations of a send that must have a reject_reason, so that none runs.

    They name `id_partition` and the partitions of `attempt`, as far as the limits of a transaction allow, as
    those in which to check and store the id. Without `stores_where_read`, they store it only where `attempt`
    writes, and so need no further grant.
    """
    # The writes come last, so they replace the entries of the reads.
    is_written_by_partition = {
        operation.partition: part.has_writes
        for part in (attempt.checks, attempt.failed_read, attempt.writes)
        for operation in proto.Transaction.FromString(part.encode_operations()).operations
        if operation.partition != id_partition and 0 < len(operation.partition) <= MAX_PARTITION_BYTES
    }
    rejection = Transaction().delete(id_partition, b"")
    byte_count = len(id_partition)
    for partition, is_written in sorted(is_written_by_partition.items()):
        byte_count += len(partition)
        if len(rejection) == MAX_OPERATION_COUNT or byte_count > MAX_TRANSACTION_BYTES:
            break
        (rejection.delete if is_written or stores_where_read else rejection.check_absent)(partition, b"")
    return rejection
