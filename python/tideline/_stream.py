"""One ExecuteStream call on a connection of its own.

It opens only after a Describe call on that connection has returned the expected cluster id.
"""

import asyncio
import contextlib
import socket
import uuid
from collections.abc import Callable
from typing import Any

import grpc

from ._connection import list_address_pairs, shut_down_sockets
from ._node_directory import ClusterIdError, NodeAddress
from ._options import TlsOptions
from ._process import record_grpc_object, select_poller
from ._tls import Peer, RevokedServerError, TlsFiles
from .v1 import tideline_pb2 as proto

_WRITE_ERRORS = (grpc.aio.BaseError, grpc.RpcError, asyncio.InvalidStateError)
# A write that outlasts the end of its call by this long is blocked.
_WRITE_CANCEL_TIMEOUT = 0.1

DescriptionCallback = Callable[[proto.ClusterDescription], None]


def _make_channel_target(endpoint: str) -> str:
    """Return `endpoint` with its IPv6 address in the text that gRPC compares with a certificate's."""
    prefix, _, remainder = endpoint.partition("[")
    host, bracket, suffix = remainder.partition("]")
    try:
        host = socket.inet_ntop(socket.AF_INET6, socket.inet_pton(socket.AF_INET6, host))
    except (OSError, ValueError):
        return endpoint
    return f"{prefix}[{host}{bracket}{suffix}"


class ChannelFactory:
    def __init__(self, tls: TlsOptions | None) -> None:
        self._arguments: list[tuple[str, int | str]] = [
            # Each stream connects anew, without the reconnection backoff of an earlier one.
            ("grpc.use_local_subchannel_pool", 1),
            # Only the library resends, so that its count of sends is exact.
            ("grpc.enable_retries", 0),
            ("grpc.enable_http_proxy", 0),
            # The keepalive timeout also sets TCP_USER_TIMEOUT, which ends a write to a paused node.
            ("grpc.keepalive_time_ms", 600_000),
            ("grpc.keepalive_timeout_ms", 10_000),
        ]
        self._server_name = None if tls is None else tls.server_name
        self._tls_files = None if tls is None else TlsFiles(tls)

    def open_channel(self, address: NodeAddress) -> tuple[grpc.aio.Channel, Peer]:
        return self._open_channel(grpc.aio, address, 32 << 20)

    def open_feed_channel(self, address: NodeAddress) -> tuple[grpc.Channel, Peer]:
        """The channel is blocking, and has no receive limit."""
        return self._open_channel(grpc, address, -1)

    def _open_channel(
        self, grpc_module: Any, address: NodeAddress, max_response_bytes: int
    ) -> tuple[Any, Peer]:
        arguments = [*self._arguments, ("grpc.max_receive_message_length", max_response_bytes)]
        # Without TLS, too, this sets the authority of the calls.
        if name := self._server_name or address.authority:
            arguments = [*arguments, ("grpc.ssl_target_name_override", name)]
        # gRPC ignores the query, by which channelz tells this channel from others.
        peer = Peer(f"{_make_channel_target(address.target)}?{uuid.uuid4()}")
        with select_poller():
            if self._tls_files is None:
                return grpc_module.insecure_channel(peer.target, arguments), peer
            credentials, revoked_serials, revocation_error = self._tls_files.reload_credentials()
            channel = grpc_module.secure_channel(peer.target, credentials, arguments)
            return channel, Peer(peer.target, revoked_serials, revocation_error)


def _find_grpc_tasks() -> set[asyncio.Task[Any]]:
    """Return the internal tasks of all gRPC calls on the running event loop."""
    return {
        task
        for task in asyncio.all_tasks()
        if getattr(task.get_coro(), "__qualname__", "").startswith("_AioCall.")
    }


def _start_call(
    channel: grpc.aio.Channel,
    method: str,
    parse_response: Callable[[bytes], object],
    grpc_tasks: set[asyncio.Task[Any]],
) -> grpc.aio.StreamStreamCall:
    """After the next iteration of the event loop, `grpc_tasks` has the task that awaits the call's status."""
    # grpcio does not expose that task. It creates it in the call's first step, which runs between the two
    # callbacks below.
    loop = asyncio.get_running_loop()
    earlier_tasks: set[asyncio.Task[Any]] = set()
    loop.call_soon(lambda: earlier_tasks.update(_find_grpc_tasks()))
    call = channel.stream_stream(f"/tideline.v1.Tideline/{method}", response_deserializer=parse_response)()
    record_grpc_object(channel)
    record_grpc_object(call)
    loop.call_soon(lambda: grpc_tasks.update(_find_grpc_tasks() - earlier_tasks))
    return call


class Stream:
    """No callback is called after on_end or cancel_call."""

    def __init__(
        self,
        channel: grpc.aio.Channel,
        peer: Peer,
        on_description: DescriptionCallback,
        on_writable: Callable[[], None],
        on_answers: Callable[[proto.AnswerBatch], None],
        on_end: Callable[[str, bool], None],
    ) -> None:
        """`on_description` raises ClusterIdError to end the stream.

        `on_end` takes the cause, and whether the node denied the call before it read any send.
        """
        self.is_open = False
        self._is_cancelled = False
        self._peer = peer
        self._on_writable = on_writable
        self._on_answers = on_answers
        self._on_end = on_end
        self._write_task: asyncio.Task[None] | None = None
        self._grpc_tasks: set[asyncio.Task[Any]] = set()
        self._call = _start_call(channel, "ExecuteStream", proto.AnswerBatch.FromString, self._grpc_tasks)
        self._connection_task = asyncio.create_task(self._verify_node(channel, on_description))
        self.task = asyncio.create_task(self._run_call(channel))

    def is_writable(self) -> bool:
        return self.is_open and self._write_task is None

    def write_batch(self, batch: bytes) -> None:
        """Send an encoded ExecuteBatch. The stream must be writable."""
        self._write_task = asyncio.create_task(self._write_batch(batch))

    def cancel_call(self) -> None:
        self.is_open = False
        self._is_cancelled = True
        self._call.cancel()
        # wait_for_connection never returns if the call is cancelled before it has connected.
        self._connection_task.cancel()

    async def _verify_node(self, channel: grpc.aio.Channel, on_description: DescriptionCallback) -> None:
        # Describe starts after the stream has its connection. It uses another only if the stream has ended.
        await self._call.wait_for_connection()
        # The task of a unary call could not be awaited after a cancellation. On the wire the two are equal.
        call = _start_call(channel, "Describe", proto.ClusterDescription.FromString, self._grpc_tasks)
        try:
            # The read fails too, and reports the status.
            with contextlib.suppress(*_WRITE_ERRORS):
                await call.write(b"")
                await call.done_writing()
            description = await call.read()
        finally:
            call.cancel()
        if not isinstance(description, proto.ClusterDescription) or not description.cluster_id:
            raise ClusterIdError("the node sent a malformed ClusterDescription")
        self._peer.check_certificate()
        on_description(description)

    async def _run_call(self, channel: grpc.aio.Channel) -> None:
        cause, is_denied = "the stream ended", False
        try:
            await self._read_answers()
        except grpc.aio.AioRpcError as error:
            cause = error.details() or error.code().name
            is_denied = error.code() in (grpc.StatusCode.PERMISSION_DENIED, grpc.StatusCode.UNAUTHENTICATED)
            is_denied = is_denied and not self._peer.find_certificate_error()
        except (ClusterIdError, RevokedServerError) as error:
            cause = str(error)
        except asyncio.CancelledError:
            # A cancelled task keeps its traceback, and so the call and its connection, until the next
            # garbage collection.
            if not self._is_cancelled:
                raise
        finally:
            self.is_open = False
            if not self._is_cancelled:
                self._on_end(cause, is_denied)
            await self._end_blocked_write()
            await channel.close()
            # grpcio logs an error if an operation completes after its event loop has closed.
            if self._write_task is not None:
                self._grpc_tasks.add(self._write_task)
            await asyncio.gather(*self._grpc_tasks, return_exceptions=True)

    async def _end_blocked_write(self) -> None:
        """grpcio cannot cancel a write that waits for TCP, as it does at a paused node."""
        if self._write_task is not None:
            await asyncio.wait([self._write_task], timeout=_WRITE_CANCEL_TIMEOUT)
        if self._write_task is not None and not self._write_task.done():
            # Without access to the socket, the write ends at TCP_USER_TIMEOUT.
            with contextlib.suppress(OSError, KeyError):
                shut_down_sockets(list_address_pairs(self._peer.target))

    async def _read_answers(self) -> None:
        await self._connection_task
        self.is_open = not self._is_cancelled
        if self.is_open:
            self._on_writable()
        while (batch := await self._call.read()) is not grpc.aio.EOF and not self._is_cancelled:
            self._on_answers(batch)

    async def _write_batch(self, batch: bytes) -> None:
        try:
            await self._call.write(batch)
        except _WRITE_ERRORS:
            # The pending read fails too, and reports the status.
            self.is_open = False
        self._write_task = None
        if self.is_open:
            self._on_writable()
