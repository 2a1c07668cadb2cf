"""Closing a client while its gRPC call has pending operations."""

import asyncio
import socket
import threading
import time

import pytest
from fake_node import FakeNode

from tideline import Aborted, AsyncClient, Client, Transaction, Unknown, _blocking_client
from tideline._stream import Stream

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


def test_close_does_not_wait_for_a_blocked_write(monkeypatch) -> None:
    has_started, may_finish, has_finished = threading.Event(), threading.Event(), threading.Event()

    async def write_batch(stream, batch):
        has_started.set()
        await asyncio.to_thread(may_finish.wait, 120)
        has_finished.set()

    monkeypatch.setattr(Stream, "_write_batch", write_batch)
    monkeypatch.setattr(_blocking_client, "_CLOSE_TIMEOUT", 600)
    with FakeNode() as node:
        with Client(node.address) as client:
            future = client.submit(WRITE, timeout=120, request_id="order-1")
            assert has_started.wait(120)
        assert isinstance(future.result(0), Unknown) and not has_finished.is_set()
        may_finish.set()
        client._thread.join()


def test_async_close_does_not_wait_for_a_blocked_write(monkeypatch, request) -> None:
    has_started, may_finish = asyncio.Event(), asyncio.Event()

    async def write_batch(stream, batch):
        """Like a write of grpcio that waits for TCP, this outlasts the cancellation of its call."""
        has_started.set()
        await may_finish.wait()

    async def close_during_write(node: FakeNode) -> bool:
        """Return whether close has returned before the end of the write."""
        client = AsyncClient(node.address)
        execution = asyncio.create_task(client.execute(WRITE, timeout=120, request_id="order-1"))
        await asyncio.wait_for(has_started.wait(), 120)
        closing = asyncio.create_task(client.close())
        assert isinstance(await execution, Unknown)
        finished_tasks, _ = await asyncio.wait([closing], timeout=4 * _blocking_client._WRITE_CLOSE_TIMEOUT)
        may_finish.set()
        await closing
        return bool(finished_tasks)

    monkeypatch.setattr(Stream, "_write_batch", write_batch)
    with FakeNode() as node:
        has_closed_during_write = asyncio.run(close_during_write(node))
    request.applymarker(pytest.mark.xfail(reason="bug 267: AsyncClient.close awaits the write", strict=True))
    assert has_closed_during_write
