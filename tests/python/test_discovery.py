"""A client uses the nodes that its cluster names."""

from fake_node import FakeNode, Mode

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


def test_discovered_node_is_not_used_while_an_endpoint_answers():
    with FakeNode() as node, FakeNode() as peer, Client(node.address, ClientOptions(timeout=60)) as client:
        node.peer_addresses = [peer.address]
        client.execute(WRITE).require_commit()
        node.mode = Mode.CUT_OFF
        assert not isinstance(client.execute(WRITE, timeout=3), Committed)
        assert peer.batch_count == 0
