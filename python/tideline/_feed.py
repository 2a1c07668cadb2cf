"""The change feed. docs/internals/clients.md describes its loop, which all libraries share."""

import asyncio
import enum
import threading
import time
from collections import deque
from collections.abc import AsyncGenerator, Callable, Generator, Iterator
from dataclasses import dataclass
from typing import NamedTuple

import grpc

from ._node_directory import FeedTargets, NodeAddress
from ._options import ClientOptions
from ._process import is_grpc_usable, record_client_close, record_grpc_object
from ._result import Value
from ._stream import ChannelFactory
from ._tls import RevokedServerError
from ._transaction import Bytes
from ._wire import encode_text
from .v1 import feed_pb2 as proto

# A stream is replaced if it has no batch for this long plus the failover timeout.
_MAX_BATCH_INTERVAL = 4
# A large batch on a slow link cannot be told from silence, so the next stream waits this many times as long.
_BATCH_TIMEOUT_FACTOR = 4
_MAX_BATCH_TIMEOUT = 86_400
_RETRY_DELAY = 0.2


@dataclass(frozen=True, kw_only=True)
class FeedOptions:
    # The feed starts after this cursor or token. Empty means after everything that was confirmed before the
    # call or, with from_oldest, at the oldest instant of the archive.
    cursor: bytes = b""
    from_oldest: bool = False
    # The feed ends at this cursor. Empty means never or, with until_present, once it has everything that was
    # confirmed before the call.
    end_cursor: bytes = b""
    until_present: bool = False
    # Transactions arrive sooner, but not in stamp order, and those after the last cursor may arrive again.
    unordered: bool = False
    # Selects the transactions that write a partition with this prefix that belongs to this consumer.
    partition_prefix: Bytes = b""
    consumer_index: int = 0
    consumer_count: int = 1


class FeedChange(NamedTuple):
    """A put has only `value`, an add only `amount`, and a delete neither."""

    partition: bytes
    item: bytes
    value: Value
    amount: int | None
    # FeedOptions does not select the partition.
    is_foreign: bool


class FeedTransaction(NamedTuple):
    # Identifies the transaction. Compared as bytes, stamps give a serial order.
    stamp: bytes
    request_id: bytes
    # Ordered by partition and item.
    changes: list[FeedChange]
    # True for exactly one of the consumers that get this transaction.
    is_primary: bool


class FeedBatch(NamedTuple):
    transactions: list[FeedTransaction]
    # Every selected transaction up to this cursor has been delivered.
    cursor: bytes


class FeedErrorKind(enum.Enum):
    # No archiver has served the feed in time. A later call may succeed.
    UNAVAILABLE = "unavailable"
    # The archive lacks transactions after the cursor.
    OUT_OF_RANGE = "out_of_range"
    # The options or the certificate are not valid.
    REFUSED = "refused"


class FeedError(Exception):
    def __init__(self, message: str, kind: FeedErrorKind = FeedErrorKind.UNAVAILABLE) -> None:
        super().__init__(message)
        self.kind = kind


_PERMANENT_KINDS = {
    grpc.StatusCode.OUT_OF_RANGE: FeedErrorKind.OUT_OF_RANGE,
    grpc.StatusCode.INVALID_ARGUMENT: FeedErrorKind.REFUSED,
    grpc.StatusCode.PERMISSION_DENIED: FeedErrorKind.REFUSED,
    grpc.StatusCode.UNAUTHENTICATED: FeedErrorKind.REFUSED,
}


def _decode_change(change: proto.FeedChange) -> FeedChange:
    effect = change.WhichOneof("effect")
    value = getattr(change, effect) if effect in ("bytes_value", "integer_value") else None
    amount = change.amount if effect == "amount" else None
    return FeedChange(change.partition, change.item, value, amount, change.is_foreign)


def _decode_batch(batch: proto.FeedBatch) -> FeedBatch:
    transactions = [
        FeedTransaction(
            entry.stamp, entry.request_id, list(map(_decode_change, entry.changes)), entry.is_primary
        )
        for entry in batch.transactions
    ]
    return FeedBatch(transactions, batch.cursor)


class FeedReader:
    """One call of read_feed. `check_open` raises an exception once the client is closed."""

    def __init__(
        self,
        list_targets: Callable[[asyncio.AbstractEventLoop], FeedTargets],
        client_options: ClientOptions,
        options: FeedOptions,
        check_open: Callable[[], None],
    ) -> None:
        check_open()
        self._start_time = time.monotonic()
        self._list_targets = list_targets
        self._timeout = client_options.timeout
        self._silence_timeout = min(_MAX_BATCH_INTERVAL + client_options.failover_timeout, _MAX_BATCH_TIMEOUT)
        self._batch_timeout = self._silence_timeout
        self._check_open = check_open
        self._channel_factory = ChannelFactory(client_options.tls)
        self._request = proto.FeedRequest(
            cursor=bytes(memoryview(options.cursor)),
            from_oldest=options.from_oldest,
            end_cursor=bytes(memoryview(options.end_cursor)),
            until_present=options.until_present,
            unordered=options.unordered,
            partition_prefix=encode_text(options.partition_prefix),
            consumer_index=options.consumer_index,
            consumer_count=options.consumer_count,
        )
        # Those that a node has named, and that have not been tried since.
        self._archivers: deque[str] = deque()
        # Since the last stream, or the last list before the timeout. A later list counts for all nodes.
        self._node_attempt_count = 0
        self._node_count = 0
        self._channel: grpc.Channel | None = None
        self._is_cancelled = False

    def iterate_batches(self, loop: asyncio.AbstractEventLoop) -> Generator[FeedBatch, None, None]:
        """`loop` runs the client's dispatcher."""
        deadline, failed_cursor = time.monotonic() + self._timeout, b""
        for address in self._iterate_addresses(loop):
            has_batch, is_repeated, failure = False, False, ""
            try:
                for batch in self._read_stream(address):
                    yield _decode_batch(batch)
                    self._check_open()
                    self._request.cursor, has_batch = batch.cursor, True
                if has_batch:
                    return
                if self._archivers:
                    is_late = time.monotonic() >= deadline
                    self._node_attempt_count = self._node_attempt_count + self._node_count if is_late else 0
                    continue
            except grpc.RpcError as error:
                self._check_open()
                if error.code() in _PERMANENT_KINDS:
                    raise FeedError(error.details(), _PERMANENT_KINDS[error.code()]) from None
                is_silent = error.code() == grpc.StatusCode.CANCELLED
                if is_silent and has_batch:
                    self._adapt_batch_timeout(self._batch_timeout)
                if has_batch and error.code() == grpc.StatusCode.UNAVAILABLE:
                    is_repeated, failed_cursor = failed_cursor == self._request.cursor, self._request.cursor
                failure = "the server is silent" if is_silent else error.details()
            except RevokedServerError as error:
                failure = str(error)
            finally:
                self.close_stream()
            # A stream that fails again at the same cursor does not restart the timeout.
            if has_batch and not is_repeated:
                deadline, self._node_attempt_count = time.monotonic() + self._timeout, 0
            if time.monotonic() < deadline:
                continue
            # After the timeout it asks for a new list, which lacks the archivers that have stopped, and tries
            # that. It gives up at the end of that list, or once every node has failed.
            if self._node_attempt_count == 0:
                self._archivers.clear()
            if not self._archivers and self._node_attempt_count >= self._node_count:
                raise FeedError(f"the change feed is unavailable ({address.target}: {failure})")

    async def iterate_batches_async(
        self, bind_loop: Callable[[], asyncio.AbstractEventLoop]
    ) -> AsyncGenerator[FeedBatch, None]:
        """A thread reads and decodes each batch, which would otherwise stall the event loop."""
        batches = self.iterate_batches(bind_loop())
        try:
            while (batch := await asyncio.to_thread(lambda: next(batches, None))) is not None:
                yield batch
        finally:
            self._is_cancelled = True
            self.close_stream()

    def close_stream(self) -> None:
        """Any thread may call it."""
        channel, self._channel = self._channel, None
        # While the interpreter exits, close would wait for a thread of grpcio that no longer runs.
        if channel is not None and is_grpc_usable():
            channel.close()
            record_client_close()

    def _iterate_addresses(self, loop: asyncio.AbstractEventLoop) -> Iterator[NodeAddress]:
        """Yield the address of each attempt, after updating the request for it."""
        asked_nodes: set[NodeAddress] = set()
        request = self._request
        while not self._is_cancelled:
            self._check_open()
            cluster_id, nodes = self._list_targets(loop)
            request.cluster_id, self._node_count = cluster_id or "", len(nodes)
            if self._archivers:
                yield NodeAddress(self._archivers.popleft())
            elif node := next((node for node in nodes if node not in asked_nodes), None):
                asked_nodes.add(node)
                self._node_attempt_count += 1
                yield node
            else:
                asked_nodes.clear()
                time.sleep(_RETRY_DELAY)

    def _adapt_batch_timeout(self, wait: float) -> None:
        timeout = min(_BATCH_TIMEOUT_FACTOR * wait, _MAX_BATCH_TIMEOUT)
        self._batch_timeout = max(self._silence_timeout, timeout)

    def _set_start_time(self, batch: proto.FeedBatch, arrival_time: float) -> None:
        # The node read its clock before the batch arrived, so no delay makes the start late.
        age_us = int((arrival_time - self._start_time) * 1e6)
        advance_us = age_us + sum(step.size for step in batch.clock_steps if step.age <= age_us)
        if not self._request.start_time and batch.node_time > advance_us:
            self._request.start_time = batch.node_time - advance_us

    def _read_stream(self, address: NodeAddress) -> Iterator[proto.FeedBatch]:
        channel, peer = self._channel_factory.open_feed_channel(address)
        method = channel.unary_stream(
            "/tideline.v1.Feed/ReadFeed", proto.FeedRequest.SerializeToString, proto.FeedBatch.FromString
        )
        call = method(self._request)
        record_grpc_object(channel)
        record_grpc_object(call)
        self._channel = channel
        # The first batch is always small.
        timeout, is_checked = self._silence_timeout, False
        while True:
            timer, wait_start = threading.Timer(timeout, call.cancel), time.monotonic()
            timer.start()
            try:
                batch = next(call, None)
            except grpc.RpcError as error:
                if error.code() in _PERMANENT_KINDS and not is_checked:
                    peer.check_certificate()
                raise
            finally:
                timer.cancel()
            if batch is None:
                return
            arrival_time = time.monotonic()
            if not is_checked:
                peer.check_certificate()
                is_checked = True
            if batch.server_addresses:
                self._set_start_time(batch, arrival_time)
                return self._archivers.extendleft(reversed(batch.server_addresses))
            if batch.cursor != self._request.cursor:
                self._adapt_batch_timeout(arrival_time - wait_start)
            yield batch
            timeout = self._batch_timeout
