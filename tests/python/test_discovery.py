"""A client uses the nodes that its cluster names."""

from fake_node import FakeNode

from tideline import Client, ClientOptions, Committed, Transaction

WRITE = Transaction().add("alice", "balance", 1)


def test_discovered_node_is_used_unless_discovery_is_disabled():
    with FakeNode() as node, FakeNode() as peer:
        node.peer_addresses = [peer.address]
        with (
            Client(node.address, ClientOptions(timeout=60)) as client,
            Client(node.address, ClientOptions(timeout=60, discover_nodes=False)) as pinned_client,
        ):
            client.execute(WRITE).require_commit()
            pinned_client.execute(WRITE).require_commit()
            node.stop_server()
            client.execute(WRITE).require_commit()
            assert not isinstance(pinned_client.execute(WRITE, timeout=1), Committed)
