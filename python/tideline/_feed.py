"""The change feed. docs/internals/clients.md describes its loop, which all libraries share."""

import asyncio
import enum
import threading
import time
from collections import deque
from collections.abc import AsyncGenerator, Callable, Generator, Iterator, Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple

import grpc

from ._node_directory import NodeAddress
from ._options import ClientOptions
from ._process import check_grpc_usable, record_client_close, record_grpc_object
from ._result import Value
from ._stream import ChannelFactory
from ._transaction import Bytes
from ._wire import encode_text
from .v1 import feed_pb2 as proto

# A stream is replaced if it has no batch for this long plus the failover timeout.
_MAX_BATCH_INTERVAL = 4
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
        endpoints: Sequence[str],
        client_options: ClientOptions,
        options: FeedOptions,
        check_open: Callable[[], None],
    ) -> None:
        check_open()
        self._endpoints = endpoints
        self._client_options = client_options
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
            cluster_id=client_options.cluster_id,
        )
        self._call: Any = None
        self._is_cancelled = False

    def iterate_batches(self) -> Generator[FeedBatch, None, None]:
        addresses = deque(self._endpoints)
        last_batch_time, last_failure = time.monotonic(), ""
        while not self._is_cancelled:
            if not addresses:
                if time.monotonic() - last_batch_time >= self._client_options.timeout:
                    raise FeedError(f"the change feed is unavailable ({last_failure})")
                time.sleep(_RETRY_DELAY)
                addresses.extend(self._endpoints)
            self._check_open()
            address, has_batch = addresses.popleft(), False
            try:
                with self._channel_factory.open_feed_channel(NodeAddress(address)) as channel:
                    for batch in self._read_stream(channel):
                        addresses.extendleft(reversed(batch.server_addresses))
                        if not batch.server_addresses:
                            yield _decode_batch(batch)
                            self._check_open()
                            self._request.cursor, last_batch_time, has_batch = (
                                batch.cursor,
                                time.monotonic(),
                                True,
                            )
                if has_batch:
                    return
            except grpc.RpcError as error:
                if error.code() in _PERMANENT_KINDS:
                    raise FeedError(error.details(), _PERMANENT_KINDS[error.code()]) from None
                is_silent = error.code() == grpc.StatusCode.CANCELLED
                last_failure = f"{address}: {'the server is silent' if is_silent else error.details()}"
            finally:
                self._call = None
                record_client_close()

    async def iterate_batches_async(self) -> AsyncGenerator[FeedBatch, None]:
        """A thread reads and decodes each batch, which would otherwise stall the event loop."""
        batches = self.iterate_batches()
        try:
            while (batch := await asyncio.to_thread(lambda: next(batches, None))) is not None:
                yield batch
        finally:
            self._is_cancelled = True
            if (call := self._call) is not None:
                call.cancel()

    def _read_stream(self, channel: grpc.Channel) -> Iterator[proto.FeedBatch]:
        check_grpc_usable()
        method = channel.unary_stream(
            "/tideline.v1.Feed/ReadFeed", proto.FeedRequest.SerializeToString, proto.FeedBatch.FromString
        )
        call = self._call = method(self._request)
        record_grpc_object(channel)
        record_grpc_object(call)
        while True:
            timer = threading.Timer(_MAX_BATCH_INTERVAL + self._client_options.failover_timeout, call.cancel)
            timer.start()
            try:
                batch = next(call, None)
            finally:
                timer.cancel()
            if batch is None:
                return
            yield batch
