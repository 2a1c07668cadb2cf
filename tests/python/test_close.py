"""Closing a client while its gRPC call has pending operations."""

import asyncio
import contextlib
import math
import socket
import threading
import time
from types import SimpleNamespace

import pytest
from fake_node import FakeNode

from tideline import Aborted, AsyncClient, Client, ClientOptions, Transaction, Unknown, _connection
from tideline._stream import ChannelFactory

WRITE = Transaction().add("alice", "balance", 1)


def test_close_leaves_no_grpc_operation_on_the_event_loop() -> None:
    """grpcio logs "Event loop is closed" for an operation that completes after its loop has closed."""

    async def close_with_pending_send(node: FakeNode) -> None:
        node.sends.clear()
        async with AsyncClient(node.address) as client:
            request = asyncio.create_task(client.execute(WRITE, timeout=60))
            while not node.sends and not request.done():
                await asyncio.sleep(0.001)
        assert asyncio.all_tasks() == {asyncio.current_task()}
        assert isinstance(request.result(), Unknown)

    with FakeNode([]) as node:
        for _ in range(100):
            asyncio.run(close_with_pending_send(node))


def test_close_returns_while_the_connection_is_pending() -> None:
    async def close_while_connecting(address: str) -> None:
        client = AsyncClient(address)
        assert isinstance(await client.execute(WRITE, timeout=0.05), Aborted)
        await asyncio.wait_for(client.close(), 60)
        assert asyncio.all_tasks() == {asyncio.current_task()}

    # Like a paused node, this socket completes the TCP handshake and sends nothing.
    with socket.create_server(("127.0.0.1", 0)) as listener:
        asyncio.run(close_while_connecting(f"127.0.0.1:{listener.getsockname()[1]}"))


def test_close_returns_at_any_point_of_a_call_start() -> None:
    def close_clients(address: str) -> None:
        for index in range(200):
            with Client(address) as client:
                client.submit(WRITE)
                time.sleep(index % 10 * 1e-4)

    with FakeNode() as node:
        threads = [threading.Thread(target=close_clients, args=[node.address], daemon=True) for _ in range(3)]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join(120)
            assert not thread.is_alive()


@pytest.fixture
def stalling_proxy(monkeypatch):
    """Passes 1 MiB to a node whose flow control allows more than TCP buffers. No timeout ends a write."""
    initialize_factory = ChannelFactory.__init__

    def disable_tcp_timeout(factory, tls):
        initialize_factory(factory, tls)
        factory._arguments = [entry for entry in factory._arguments if "keepalive" not in entry[0]]

    def copy_bytes(source, destination, byte_count):
        with contextlib.suppress(OSError):
            while byte_count > 0 and (data := source.recv(65536)):
                destination.sendall(data)
                byte_count -= len(data)

    def serve_connection():
        downstream = sockets.enter_context(listener.accept()[0])
        upstream = sockets.enter_context(socket.create_connection(node.address.split(":")))
        threading.Thread(target=copy_bytes, args=(upstream, downstream, math.inf), daemon=True).start()
        copy_bytes(downstream, upstream, 1 << 20)
        proxy.has_stalled.set()

    monkeypatch.setattr(ChannelFactory, "__init__", disable_tcp_timeout)
    options = [("grpc.http2.lookahead_bytes", 64 << 20), ("grpc.max_receive_message_length", 64 << 20)]
    with FakeNode(server_options=options) as node, contextlib.ExitStack() as sockets:
        listener = sockets.enter_context(socket.create_server(("127.0.0.1", 0)))
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
        address = f"127.0.0.1:{listener.getsockname()[1]}"
        proxy = SimpleNamespace(address=address, has_stalled=threading.Event())
        threading.Thread(target=serve_connection, daemon=True).start()
        yield proxy


def make_large_write() -> Transaction:
    transaction = Transaction()
    for index in range(7):
        transaction.put("alice", f"photo-{index}", bytes(1 << 20))
    return transaction


def test_close_ends_a_blocked_write(stalling_proxy) -> None:
    with Client(stalling_proxy.address, ClientOptions(failover_timeout=600)) as client:
        future = client.submit(make_large_write(), timeout=120)
        assert stalling_proxy.has_stalled.wait(120)
    assert isinstance(future.result(0), Unknown) and not client._thread.is_alive()


def test_async_close_ends_a_blocked_write(stalling_proxy) -> None:
    async def close_during_write() -> None:
        client = AsyncClient(stalling_proxy.address, ClientOptions(failover_timeout=600))
        execution = asyncio.create_task(client.execute(make_large_write(), timeout=120))
        assert await asyncio.to_thread(stalling_proxy.has_stalled.wait, 120)
        await asyncio.wait_for(client.close(), 60)
        assert isinstance(await execution, Unknown)
        assert asyncio.all_tasks() == {asyncio.current_task()}

    asyncio.run(close_during_write())


def test_connection_is_found_if_channelz_adds_a_scheme_to_the_target(monkeypatch) -> None:
    """grpcio 1.80 does that, and 1.51 does not."""
    list_channels = _connection.cygrpc.channelz_get_top_channels

    def add_scheme(start_id):
        return list_channels(start_id).replace(b'"127.0.0.1:', b'"dns:///127.0.0.1:')

    monkeypatch.setattr(_connection.cygrpc, "channelz_get_top_channels", add_scheme)
    with FakeNode() as node, Client(node.address) as client:
        client.execute(WRITE, timeout=120).require_commit()
        peer = client._dispatcher._endpoints.current.stream._peer
        assert len(_connection.list_address_pairs(peer.target)) == 1
