"""Snapshot reads, and passes over one pinned snapshot of the whole cluster."""

import asyncio
import math
import weakref
from collections import deque
from collections.abc import AsyncIterator, Callable, Iterator
from concurrent.futures import Future
from dataclasses import dataclass, field
from itertools import islice
from typing import Generic, NamedTuple, Self, TypeVar

from ._options import convert_seconds
from ._request import RequestKind, Submission, check_token, decode_empty_value
from ._result import SnapshotResult
from ._wire import Bytes, encode_field, encode_text, encode_varint, make_bytes_key, make_varint_key
from .v1 import tideline_pb2 as proto

# The future of a SnapshotResult, of either client.
F = TypeVar("F")

_Options = proto.ReadOptions
_Query = proto.PageQuery

# The lease of a pin lasts 15 s, so it survives two lost renewals and a failover.
_RENEWAL_INTERVAL = 3.75
_MAX_OPEN_SHARD_COUNT = 16
_MAX_BUFFERED_BYTES = 256 << 10
_OPTIONS_KEY = make_bytes_key(proto.Transaction.READ_OPTIONS_FIELD_NUMBER)
_LOCAL_FIELD = _Options(mode=_Options.LOCAL).SerializeToString()
_FRESH_FIELD = _Options(mode=_Options.FRESH).SerializeToString()
_TOKEN_KEY = make_bytes_key(_Options.TOKEN_FIELD_NUMBER)
_MAX_STALENESS_KEY = make_varint_key(_Options.MAX_STALENESS_MS_FIELD_NUMBER)


class SnapshotRow(NamedTuple):
    partition: bytes
    item: bytes
    value: bytes | int


@dataclass(slots=True)
class ItemSum:
    total: int = 0
    integer_count: int = 0
    # The selected values that are bytes, which `total` omits.
    bytes_count: int = 0


def make_snapshot_submission(
    deadline: float, fresh: bool, token: bytes = b"", max_staleness: float | None = None
) -> Submission:
    options = (_FRESH_FIELD if fresh else _LOCAL_FIELD) + encode_field(_TOKEN_KEY, check_token(token))
    if max_staleness is not None:
        if not max_staleness > 0:
            raise ValueError(f"max_staleness is {max_staleness}; it must be positive")
        # The bound is not rounded up, except that 0 would select the default.
        milliseconds = math.floor(round(convert_seconds("max_staleness", max_staleness) * 1000, 6))
        options += _MAX_STALENESS_KEY + encode_varint(min(max(milliseconds, 1), 0xFFFF_FFFF))
    return Submission(deadline, read_options=encode_field(_OPTIONS_KEY, options))


def _make_query(kind: _Query.Kind, partition_prefix: Bytes, item: Bytes | None) -> _Query:
    encoded_item = None if item is None else encode_text(item)
    return _Query(kind=kind, partition_prefix=encode_text(partition_prefix), item=encoded_item)


def _require_page(result: SnapshotResult) -> proto.Page:
    page = result.require_snapshot().page
    assert page is not None
    return page


def _decode_rows(page: proto.Page) -> list[SnapshotRow]:
    # The constructor of SnapshotRow would be a Python call for each row.
    make_tuple = tuple.__new__
    return [
        make_tuple(
            SnapshotRow,
            (row.partition, row.item, row.integer_value or row.bytes_value or decode_empty_value(row)),
        )
        for row in page.rows
    ]


def _add_page(item_sum: ItemSum, page: proto.Page) -> None:
    item_sum.total += (page.sum_high << 64) + page.sum_low
    item_sum.integer_count += page.integer_count
    item_sum.bytes_count += page.bytes_count


class _Pin(Generic[F]):
    """Renews the lease of a pin until it is garbage."""

    def __init__(
        self,
        pin_result: SnapshotResult,
        loop: asyncio.AbstractEventLoop,
        get_deadline: Callable[[], float],
        start_request: Callable[[Submission], F],
    ) -> None:
        # A token for read_snapshot.
        self.token = pin_result.require_snapshot().token
        self._shard_count = _require_page(pin_result).shard_count
        self._get_deadline = get_deadline
        self._start_request = start_request
        self._loop = loop
        loop.call_soon_threadsafe(loop.call_later, _RENEWAL_INTERVAL, _Pin._renew_lease, weakref.ref(self))

    def __copy__(self) -> Self:
        """A separate object would lose the lease once this one is garbage."""
        return self

    @staticmethod
    def _renew_lease(reference: "weakref.ref[_Pin[F]]") -> None:
        if (pin := reference()) is None:
            return
        try:
            # If the pin is lost, the next page reports it.
            pin._start_read(None)
        except RuntimeError:
            # The client is closed.
            return
        asyncio.get_running_loop().call_later(_RENEWAL_INTERVAL, _Pin._renew_lease, reference)

    def _start_read(self, query: _Query | None) -> F:
        options = _Options(mode=_Options.PINNED, token=self.token, page=query)
        encoded = encode_field(_OPTIONS_KEY, options.SerializeToString())
        kind = RequestKind.PIN_RENEWAL if query is None else RequestKind.PINNED_READ
        submission = Submission(self._get_deadline(), kind=kind, read_options=encoded)
        return self._start_request(submission)


@dataclass
class _ShardProgress:
    shard: int
    # That of the next request, or None after the last page.
    cursor: bytes | None = b""
    is_fetching: bool = False
    # The pages that wait for the end of the earlier shards.
    pages: list[proto.Page] = field(default_factory=list)
    page_bytes: int = 0


class _Pass(Generic[F]):
    """The page requests of one pass. The caller waits for each result, so both clients share this logic.

    Rows are released shard by shard, which keeps each partition consecutive. Later shards run ahead up to a
    bound on their bytes, because a pass that selects few rows has many small pages.
    """

    def __init__(self, pin: _Pin[F], query: _Query) -> None:
        self._pin = pin
        self._query = query
        self._unopened_shards = iter(range(pin._shard_count))
        self._open_shards: deque[_ShardProgress] = deque()
        self._requests: deque[tuple[_ShardProgress, F]] = deque()
        self._start_requests()

    def get_next_future(self) -> F | None:
        """Return the request whose result accept_result takes next, or None at the end of the pass."""
        return self._requests[0][1] if self._requests else None

    def accept_result(self, result: SnapshotResult) -> list[proto.Page]:
        """Return the pages that are now due."""
        page = _require_page(result)
        progress, _ = self._requests.popleft()
        progress.is_fetching, progress.cursor = False, page.next_cursor or None
        due_pages = []
        if self._query.kind == _Query.ROWS:
            progress.pages.append(page)
            progress.page_bytes += page.ByteSize()
        else:
            due_pages.append(page)
        while self._open_shards:
            first = self._open_shards[0]
            due_pages += first.pages
            first.pages, first.page_bytes = [], 0
            if first.cursor is not None:
                break
            self._open_shards.popleft()
        self._start_requests()
        return due_pages

    def _start_requests(self) -> None:
        # A complete shard with few bytes must not keep the next one from starting.
        busy_count = sum(
            progress.cursor is not None or progress.page_bytes >= _MAX_BUFFERED_BYTES
            for progress in self._open_shards
        )
        new_shards = islice(self._unopened_shards, _MAX_OPEN_SHARD_COUNT - busy_count)
        self._open_shards.extend(map(_ShardProgress, new_shards))
        for progress in self._open_shards:
            if progress.is_fetching or progress.cursor is None or progress.page_bytes >= _MAX_BUFFERED_BYTES:
                continue
            progress.is_fetching = True
            self._query.shard, self._query.cursor = progress.shard, progress.cursor
            self._requests.append((progress, self._pin._start_read(self._query)))


class PinnedSnapshot(_Pin[Future[SnapshotResult]]):
    """One snapshot of all shards. The cluster keeps it while this object exists, and for 15 s longer.

    A pass selects the rows whose partition starts with `partition_prefix` and, unless `item` is None, whose
    item equals it. It raises SnapshotError if a page fails, so a pass that ends is complete.
    """

    def iterate_rows(self, partition_prefix: Bytes = b"", item: Bytes | None = None) -> Iterator[SnapshotRow]:
        """The rows of a partition are consecutive and ascending. Partitions are not sorted."""
        for page in self._iterate_pages(_make_query(_Query.ROWS, partition_prefix, item)):
            yield from _decode_rows(page)

    def iterate_partitions(self, partition_prefix: Bytes = b"", item: Bytes | None = None) -> Iterator[bytes]:
        """Yield each partition that has a selected row once."""
        for page in self._iterate_pages(_make_query(_Query.PARTITIONS, partition_prefix, item)):
            yield from page.partitions

    def sum_item(self, item: Bytes, partition_prefix: Bytes = b"") -> ItemSum:
        """Return the exact sum of the selected integers."""
        item_sum = ItemSum()
        for page in self._iterate_pages(_make_query(_Query.SUM, partition_prefix, encode_text(item))):
            _add_page(item_sum, page)
        return item_sum

    def _iterate_pages(self, query: _Query) -> Iterator[proto.Page]:
        if asyncio._get_running_loop() is self._loop:
            raise RuntimeError("a callback must not call a method that blocks")
        page_pass = _Pass(self, query)
        while (future := page_pass.get_next_future()) is not None:
            yield from page_pass.accept_result(future.result())


class AsyncPinnedSnapshot(_Pin[asyncio.Future[SnapshotResult]]):
    """The asyncio form of PinnedSnapshot."""

    async def iterate_rows(
        self, partition_prefix: Bytes = b"", item: Bytes | None = None
    ) -> AsyncIterator[SnapshotRow]:
        async for page in self._iterate_pages(_make_query(_Query.ROWS, partition_prefix, item)):
            for row in _decode_rows(page):
                yield row

    async def iterate_partitions(
        self, partition_prefix: Bytes = b"", item: Bytes | None = None
    ) -> AsyncIterator[bytes]:
        async for page in self._iterate_pages(_make_query(_Query.PARTITIONS, partition_prefix, item)):
            for partition in page.partitions:
                yield partition

    async def sum_item(self, item: Bytes, partition_prefix: Bytes = b"") -> ItemSum:
        item_sum = ItemSum()
        async for page in self._iterate_pages(_make_query(_Query.SUM, partition_prefix, encode_text(item))):
            _add_page(item_sum, page)
        return item_sum

    async def _iterate_pages(self, query: _Query) -> AsyncIterator[proto.Page]:
        page_pass = _Pass(self, query)
        while (future := page_pass.get_next_future()) is not None:
            # Awaiting a completed future would not let the event loop send requests and renew the lease.
            await asyncio.sleep(0)
            for page in page_pass.accept_result(await future):
                yield page
