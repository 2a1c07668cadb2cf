"""The order of a concurrent body's reads and writes, which its commit stores with the request id.

The tasks of a body interleave differently in each run, and stored results have no keys. So the commit also
stores a digest of each read and write. A replay finds values by digest, and restores the order.
"""

import hashlib
from collections import Counter, defaultdict, deque
from collections.abc import Sequence
from dataclasses import dataclass

from ._transaction import ScanRange, Transaction
from .v1 import tideline_pb2 as proto

# A partition, and an item or a range.
Read = tuple[bytes, bytes | ScanRange]
_PREFIX = b"\xfftideline/order/"
# A collision can only turn a repeat into an id conflict, because the node compares the operations.
_DIGEST_BYTES = 8


def _compute_digest(data: bytes) -> bytes:
    return hashlib.blake2b(data, digest_size=_DIGEST_BYTES).digest()


def compute_read_digest(read: Read) -> bytes:
    partition, target = read
    if isinstance(target, ScanRange):
        return _compute_digest(Transaction().scan(partition, target).encode_operations())
    return _compute_digest(Transaction().get(partition, target).encode_operations())


def compute_write_digests(writes: Transaction) -> list[bytes]:
    """Each digest covers the number of earlier puts, deletes and appends of its key, which do not commute."""
    counts: Counter[tuple[bytes, bytes]] = Counter()
    digests = []
    for write in proto.Transaction.FromString(writes.encode_operations()).operations:
        key = write.partition, write.item
        digests.append(_compute_digest(b"%d:%b" % (counts[key], write.SerializeToString())))
        if write.kind not in (proto.Operation.ADD, proto.Operation.STAMPED_PUT):
            counts[key] += 1
    return digests


def find_permutation(digests: Sequence[bytes], stored_digests: Sequence[bytes]) -> Sequence[int]:
    """Return the indexes of `digests` in the order of `stored_digests`, or in their own if the two differ."""
    if Counter(digests) != Counter(stored_digests):
        return range(len(digests))
    indexes: defaultdict[bytes, deque[int]] = defaultdict(deque)
    for index, digest in enumerate(digests):
        indexes[digest].append(index)
    return [indexes[digest].popleft() for digest in stored_digests]


@dataclass
class OperationOrder:
    read_digests: list[bytes]
    write_digests: list[bytes]

    def encode_value(self) -> bytes:
        return b"".join((_PREFIX, *self.read_digests, *self.write_digests))


def decode_order(stored_reads: Sequence[object]) -> OperationOrder | None:
    """Return the order that the last of `stored_reads` holds, or None if the body was not concurrent."""
    if not stored_reads or not isinstance(value := stored_reads[-1], bytes) or not value.startswith(_PREFIX):
        return None
    offsets = range(len(_PREFIX), len(value), _DIGEST_BYTES)
    digests = [value[offset : offset + _DIGEST_BYTES] for offset in offsets]
    read_count = len(stored_reads) - 1
    return OperationOrder(digests[:read_count], digests[read_count:])
