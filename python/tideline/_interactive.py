"""The argument of the body of an interactive transaction: its reads and its buffered writes."""

import asyncio
import contextlib
import operator
import threading
from collections import deque
from collections.abc import Awaitable, Callable, Coroutine, Iterator
from dataclasses import dataclass, field, replace
from typing import Any, TypeVar, cast

from ._operation_order import (
    OperationOrder,
    Read,
    compute_read_digest,
    compute_write_digests,
    decode_order,
    find_permutation,
)
from ._request import MAX_TRANSACTION_BYTES
from ._result import Committed, IdConflict, NotCommittedError, OtherResult, Result, Row, Value
from ._transaction import Bytes, ScanRange, Transaction
from ._wire import convert_value, encode_text

T = TypeVar("T")
Key = tuple[bytes, bytes]
_ExecuteReads = Callable[[list[Transaction]], Awaitable[list[Result[None]]]]
_MAX_SCAN_LIMIT = 10_000
# A scan takes a further page only after this many hidden rows, which keeps pages within _MAX_SCAN_COUNT.
_MIN_WIDENING_ROW_COUNT = 64
_MAX_SCAN_COUNT = 1000
MAX_OPERATION_COUNT = 20_000
# The recorded reads stay stored for as long as the request id.
_MAX_RECORDED_BYTES = 1 << 20


def run_without_loop(coroutine: Coroutine[Any, Any, T]) -> T:
    """Run a coroutine that blocks instead of suspending. So blocking and asyncio calls share their code."""
    try:
        coroutine.send(None)
    except StopIteration as end:
        return cast(T, end.value)
    raise RuntimeError("a coroutine of the blocking client suspended")


@dataclass(slots=True)
class _BufferedWrite:
    """The combined effect of the buffered writes to one key."""

    # A put or a delete has replaced the stored value with `base`.
    has_base: bool = False
    base: Value = None
    # Integers to add and bytes to append, in order.
    deltas: list[bytes | int] = field(default_factory=list)

    def is_delete(self) -> bool:
        return self.has_base and self.base is None and not self.deltas

    def apply_to(self, stored_value: Value) -> Value:
        """A delta that would reject the transaction has no effect."""
        value = self.base if self.has_base else stored_value
        for delta in self.deltas:
            if value is None:
                value = delta
            elif isinstance(value, bytes) and isinstance(delta, bytes):
                value += delta
            elif isinstance(value, int) and isinstance(delta, int) and -(2**63) <= value + delta < 2**63:
                value += delta
        return value


def _merge_writes(rows: list[Row], writes: list[tuple[bytes, _BufferedWrite]], reverse: bool) -> list[Row]:
    values: dict[bytes, Value] = dict(rows)
    for item, write in writes:
        values[item] = write.apply_to(values.get(item))
    return sorted((Row(item, value) for item, value in values.items() if value is not None), reverse=reverse)


class Attempt:
    """The state of one execution of a body.

    The body uses it only within lock_for_call. A read releases that lock while it waits, so threads
    interleave at the same points as tasks.
    """

    def __init__(self, execute_reads: _ExecuteReads, reused_values: dict[Key, Value]) -> None:
        """The keys of `reused_values` are checked like any others, but not read."""
        # end_reads adds one check for each read whose result the body has seen. The caller may add a check
        # before that. The commit executes first at the shard of the first check.
        self.checks = Transaction()
        self.writes = Transaction()
        self.buffered_writes: dict[Key, _BufferedWrite] = {}
        self.prefetch_keys: list[Key] = []
        # The result of the read that failed.
        self.failure: OtherResult | None = None
        # The operations of the read that has failed.
        self.failed_read = Transaction()
        self._lock = threading.Lock()
        self._has_ended = False
        self._execute_reads = execute_reads
        self._fetched_values = reused_values
        # The partition and the item or range of each read, in the order of their starts. A prefetched value
        # that the body never reads needs no check.
        self._started_reads: dict[Read, None] = {}
        self._checked_reads: list[Read] = []
        # The tasks and threads that have used the transaction, and the one that runs the body. A single
        # worker of a pool thus counts as concurrent, since another run may get several.
        self._callers: set[object] = set()
        self._record_caller()
        self._recording_reads = Transaction()
        self._replayed_reads: deque[Value | list[Row]] | None = None
        self._replayed_order: OperationOrder | None = None
        self._replayed_reads_by_digest: dict[bytes, Value | list[Row]] = {}
        self._check_indexes: dict[Key, int] = {}
        self._observed_scans: dict[tuple[bytes, ScanRange], list[Row]] = {}
        # The limit and the rows of the first page of each partition, start, end and direction. A scan over
        # buffered deletes continues after those pages, so the commit checks each deleted row once.
        self._first_pages: dict[tuple[bytes, bytes, bytes, bool], tuple[int, list[Row]]] = {}

    @contextlib.contextmanager
    def lock_for_call(self) -> Iterator[None]:
        with self._lock:
            self._check_not_ended()
            self._record_caller()
            yield

    def _check_not_ended(self) -> None:
        if self._has_ended:
            raise RuntimeError("the transaction was used after its body had ended")

    def _record_caller(self) -> None:
        try:
            self._callers.add(asyncio.current_task())
        except RuntimeError:
            self._callers.add(threading.current_thread())

    def replay_reads(self, stored: Committed[None]) -> None:
        """Make the body's reads return those of `stored` by key if it has an OperationOrder, or in order."""
        reads: dict[int, Value | list[Row]] = {**stored.values, **stored.rows}
        self._replayed_reads = deque(reads[index] for index in sorted(reads))
        self._replayed_order = order = decode_order(self._replayed_reads)
        if order is not None:
            self._replayed_reads_by_digest = dict(zip(order.read_digests, self._replayed_reads))

    def end_reads(self) -> None:
        """Complete `checks`. Call it once, after the body."""
        with self._lock:
            self._has_ended = True
        reads = list(self._started_reads)
        if (order := self._replayed_order) is not None:
            digests = list(map(compute_read_digest, reads))
            reads = [reads[index] for index in find_permutation(digests, order.read_digests)]
            write_indexes = find_permutation(compute_write_digests(self.writes), order.write_digests)
            self.writes._reorder_operations(write_indexes)
        for partition, target in reads:
            if isinstance(target, ScanRange):
                if (partition, target) in self._observed_scans:
                    self.checks.check_range(partition, target, self._observed_scans[partition, target])
                    self._recording_reads.scan(partition, target)
                    self._checked_reads.append((partition, target))
            elif (partition, target) in self._fetched_values:
                self._check_indexes[partition, target] = len(self.checks)
                self.checks.check_equals(partition, target, self._fetched_values[partition, target])
                self._recording_reads.get(partition, target)
                self._checked_reads.append((partition, target))

    def has_reads(self) -> bool:
        return len(self._recording_reads) > 0

    def get_recording_reads(self, guard_key: Key) -> Transaction:
        """Return a get or scan for each check of a read, or none if the commit would then exceed a limit.

        A commit that has them stores what the body read with its request id. The OperationOrder of a
        concurrent body follows as the result of a get of `guard_key`, which stays absent.
        """
        reads = self._recording_reads
        is_replay = self._replayed_reads is not None
        if self._replayed_order is not None or (not is_replay and len(self._callers) > 1):
            read_digests = list(map(compute_read_digest, self._checked_reads))
            order = OperationOrder(read_digests, compute_write_digests(self.writes))
            reads = Transaction().extend(reads).put(*guard_key, order.encode_value())
            reads.get(*guard_key).delete(*guard_key)
        parts = self.checks, reads, self.writes
        fits = (
            # A commit without writes gets one more operation.
            sum(map(len, parts)) < MAX_OPERATION_COUNT
            and sum(len(part.encode_operations()) for part in parts) <= MAX_TRANSACTION_BYTES
            and 2 * len(self._observed_scans) <= _MAX_SCAN_COUNT
            and len(self.checks.encode_operations()) <= _MAX_RECORDED_BYTES
        )
        return reads if fits else Transaction()

    def find_checked_key(self, check_index: int) -> Key | None:
        """Return the key of a check, or None if it checks a scan."""
        return next((key for key, index in self._check_indexes.items() if index == check_index), None)

    def get_observed_values(self) -> dict[Key, Value]:
        """Return the stored values that the body has seen."""
        return {key: self._fetched_values[key] for key in self._check_indexes}

    async def read_value(self, key: Key) -> Value:
        write = self.buffered_writes.get(key, _BufferedWrite())
        if write.has_base:
            return write.apply_to(None)
        self._started_reads[key] = None
        if key not in self._fetched_values:
            if self._replayed_reads is not None:
                self._fetched_values[key] = cast(Value, self._take_replayed_read(key))
            else:
                self.prefetch_keys.append(key)
                await self._fetch_reads({})
        return write.apply_to(self._fetched_values[key])

    async def read_rows(self, partition: bytes, scan_range: ScanRange) -> list[Row]:
        start, end, reverse = encode_text(scan_range.start), encode_text(scan_range.end), scan_range.reverse
        limit = operator.index(scan_range.limit)
        if limit <= 0:
            stored_rows = await self._read_stored_rows(partition, replace(scan_range, start=start, end=end))
            return _merge_writes(stored_rows, self._get_writes_in(partition, start, end), reverse)
        deleted_items = self._get_deleted_items(partition, start, end)
        reuses_pages = limit <= _MAX_SCAN_LIMIT and bool(deleted_items)
        stored_rows = []
        visible_count = 0
        page_start, page_end = start, end
        while visible_count < limit:
            bounds = partition, page_start, page_end, reverse
            if reuses_pages and bounds in self._first_pages:
                page_limit, page = self._first_pages[bounds]
            else:
                # A buffered delete may lie beyond the scan, so pages grow with the rows that were hidden.
                # The node refuses a limit that is too large.
                delete_count = len(self._get_deleted_items(partition, page_start, page_end))
                hidden_count = len(stored_rows) - visible_count
                extra_count = min(delete_count, max(hidden_count, _MIN_WIDENING_ROW_COUNT))
                # The next scan of a loop that deletes one row each time continues in this page.
                missing_count = max(limit - visible_count, min(limit, _MIN_WIDENING_ROW_COUNT))
                page_limit = max(missing_count, min(missing_count + extra_count, _MAX_SCAN_LIMIT))
                page = await self._read_stored_rows(
                    partition, ScanRange(page_start, page_end, page_limit, reverse)
                )
                self._first_pages.setdefault(bounds, (page_limit, page))
                # Another task may have written during the read.
                deleted_items = self._get_deleted_items(partition, start, end)
                visible_count = sum(row.item not in deleted_items for row in stored_rows)
            stored_rows += page
            visible_count += sum(row.item not in deleted_items for row in page)
            # An empty end means no bound, so a reverse scan that reached the empty item cannot be continued.
            if len(page) != page_limit or (reverse and page[-1].item == b""):
                break
            if reverse:
                page_end = page[-1].item
            else:
                page_start = page[-1].item + b"\0"
        # A buffered write beyond the pages follows `limit` visible rows, so it is cut off.
        return _merge_writes(stored_rows, self._get_writes_in(partition, start, end), reverse)[:limit]

    def _get_deleted_items(self, partition: bytes, start: bytes, end: bytes) -> set[bytes]:
        return {item for item, write in self._get_writes_in(partition, start, end) if write.is_delete()}

    def _get_writes_in(
        self, partition: bytes, start: bytes, end: bytes
    ) -> list[tuple[bytes, _BufferedWrite]]:
        return [
            (item, write)
            for (write_partition, item), write in self.buffered_writes.items()
            if write_partition == partition and start <= item and (not end or item < end)
        ]

    async def _read_stored_rows(self, partition: bytes, scan_range: ScanRange) -> list[Row]:
        self._started_reads[partition, scan_range] = None
        if (partition, scan_range) not in self._observed_scans:
            if self._replayed_reads is not None:
                rows = cast(list[Row], self._take_replayed_read((partition, scan_range)))
            else:
                results = await self._fetch_reads({partition: Transaction().scan(partition, scan_range)})
                rows = results[partition].rows[0]
            # A concurrent scan of the same range may have finished first.
            self._observed_scans.setdefault((partition, scan_range), rows)
        return self._observed_scans[partition, scan_range]

    def _take_replayed_read(self, read: Read) -> Value | list[Row]:
        if self._replayed_order is not None:
            if (digest := compute_read_digest(read)) in self._replayed_reads_by_digest:
                return self._replayed_reads_by_digest[digest]
        elif self._replayed_reads:
            if isinstance(self._replayed_reads[0], list) == isinstance(read[1], ScanRange):
                return self._replayed_reads.popleft()
        self.failure = IdConflict()
        raise NotCommittedError(self.failure)

    async def _fetch_reads(self, reads: dict[bytes, Transaction]) -> dict[bytes, Committed[None]]:
        """Execute `reads`, followed by a get of each key in prefetch_keys.

        Each partition has a request of its own, because a read of several shards would hold locks for a round
        trip. `reads` and the results are by partition.
        """
        operation_indexes: dict[Key, int] = {}
        for key in self.prefetch_keys:
            if key not in self._fetched_values and key not in operation_indexes:
                operations = reads.setdefault(key[0], Transaction())
                operation_indexes[key] = len(operations)
                operations.get(*key)
        self.prefetch_keys.clear()
        self._lock.release()
        try:
            read_results = await self._execute_reads(list(reads.values()))
        finally:
            self._lock.acquire()
        self._check_not_ended()
        results: dict[bytes, Committed[None]] = {}
        for partition, result in zip(reads, read_results):
            if not isinstance(result, Committed):
                # The loop reports this failure, whether or not the body catches the exception.
                self.failure, self.failed_read = result, reads[partition]
                raise NotCommittedError(result)
            results[partition] = result
        for key, index in operation_indexes.items():
            self._fetched_values.setdefault(key, results[key[0]].values[index])
        return results


def _make_key(partition: Bytes, item: Bytes) -> Key:
    return encode_text(partition), encode_text(item)


class _BufferingTransaction:
    """The methods that do not wait. The writes match those of Transaction."""

    def __init__(self, attempt: Attempt) -> None:
        self._attempt = attempt

    def prefetch(self, partition: Bytes, item: Bytes) -> None:
        """Add a key to the next read, so that several gets share one round trip."""
        with self._attempt.lock_for_call():
            self._attempt.prefetch_keys.append(_make_key(partition, item))

    def put(self, partition: Bytes, item: Bytes, value: Bytes | int) -> None:
        base = convert_value(value)
        with self._attempt.lock_for_call():
            self._attempt.writes.put(partition, item, base)
            self._attempt.buffered_writes[_make_key(partition, item)] = _BufferedWrite(True, base)

    def put_stamped(self, partition: Bytes, item_prefix: Bytes, value: Bytes | int) -> None:
        with self._attempt.lock_for_call():
            self._attempt.writes.put_stamped(partition, item_prefix, value)

    def delete(self, partition: Bytes, item: Bytes) -> None:
        with self._attempt.lock_for_call():
            self._attempt.writes.delete(partition, item)
            self._attempt.buffered_writes[_make_key(partition, item)] = _BufferedWrite(True, None)

    def append(self, partition: Bytes, item: Bytes, value: Bytes) -> None:
        with self._attempt.lock_for_call():
            self._attempt.writes.append(partition, item, value)
            self._buffer_delta(partition, item, encode_text(value))

    def add(
        self,
        partition: Bytes,
        item: Bytes,
        amount: int,
        *,
        min: int | None = None,
        max: int | None = None,
        must_exist: bool = False,
    ) -> None:
        amount = operator.index(amount)
        min, max = (None if bound is None else operator.index(bound) for bound in (min, max))
        with self._attempt.lock_for_call():
            self._attempt.writes.add(partition, item, amount, min=min, max=max, must_exist=must_exist)
            self._buffer_delta(partition, item, amount)

    def _buffer_delta(self, partition: Bytes, item: Bytes, delta: bytes | int) -> None:
        self._attempt.buffered_writes.setdefault(_make_key(partition, item), _BufferedWrite()).deltas.append(
            delta
        )


class AsyncInteractiveTransaction(_BufferingTransaction):
    """Reads are provisional, and see the body's earlier writes except stamped puts. Writes are buffered."""

    async def get(self, partition: Bytes, item: Bytes) -> Value:
        with self._attempt.lock_for_call():
            return await self._attempt.read_value(_make_key(partition, item))

    async def scan(self, partition: Bytes, scan_range: ScanRange = ScanRange()) -> list[Row]:
        with self._attempt.lock_for_call():
            return await self._attempt.read_rows(encode_text(partition), scan_range)


class InteractiveTransaction(_BufferingTransaction):
    """The blocking form of AsyncInteractiveTransaction."""

    def get(self, partition: Bytes, item: Bytes) -> Value:
        with self._attempt.lock_for_call():
            return run_without_loop(self._attempt.read_value(_make_key(partition, item)))

    def scan(self, partition: Bytes, scan_range: ScanRange = ScanRange()) -> list[Row]:
        with self._attempt.lock_for_call():
            return run_without_loop(self._attempt.read_rows(encode_text(partition), scan_range))
