"""Closing a client while its gRPC call has pending operations."""

import asyncio
import socket
import threading
import time

from fake_node import FakeNode

from tideline import Aborted, AsyncClient, Client, Transaction, Unknown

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
