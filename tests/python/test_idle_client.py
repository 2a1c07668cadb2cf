"""A client without requests does not keep reconnecting."""

import asyncio
import socket

from tideline import Aborted, AsyncClient, ClientOptions, Transaction
from tideline._stream import ChannelFactory

READ = Transaction().get("alice", "balance")


def test_idle_client_connects_again_only_for_a_request(monkeypatch):
    addresses = []
    open_channel = ChannelFactory.open_channel

    def record_channel(factory, address):
        addresses.append(address.target)
        return open_channel(factory, address)

    async def run_client(address):
        async with AsyncClient(address, ClientOptions(timeout=0.5, failover_timeout=0.1)) as client:
            assert isinstance(await client.execute(READ), Aborted)
            # These timers and the client's run on one event loop, so their order does not depend on the load.
            await asyncio.sleep(0.3)
            await asyncio.sleep(0.3)
            addresses.clear()
            await asyncio.sleep(0.5)
            assert addresses == []
            await client.execute(READ)
            assert address in addresses

    monkeypatch.setattr(ChannelFactory, "open_channel", record_channel)
    # A socket that does not listen refuses connections.
    with socket.socket() as unused:
        unused.bind(("127.0.0.1", 0))
        asyncio.run(run_client(f"127.0.0.1:{unused.getsockname()[1]}"))
