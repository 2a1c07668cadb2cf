"""A client sends only to the nodes of one cluster."""

import pytest
from fake_node import FakeNode, Mode

from tideline import Client, ClientOptions, Invalid, Transaction

WRITE = Transaction().add("alice", "balance", 1)


def test_failover_skips_node_of_other_cluster():
    with FakeNode() as first_node, FakeNode() as foreign_node, FakeNode() as last_node:
        foreign_node.cluster_id = "staging"
        addresses = [first_node.address, foreign_node.address, last_node.address]
        with Client(addresses, ClientOptions(timeout=60, failover_timeout=60)) as client:
            client.execute(WRITE).require_commit()
            first_node.stop_server()
            client.execute(WRITE).require_commit()
    assert (foreign_node.batch_count, len(last_node.sends)) == (0, 1)


def test_option_applies_to_first_send():
    with FakeNode() as foreign_node, FakeNode() as own_node:
        foreign_node.cluster_id = "staging"
        options = ClientOptions(timeout=60, cluster_id="payments")
        with Client([foreign_node.address, own_node.address], options) as client:
            client.execute(WRITE).require_commit()
    assert foreign_node.batch_count == 0


def test_denied_description_makes_request_invalid():
    with FakeNode() as node, Client(node.address, ClientOptions(timeout=60)) as client:
        node.mode = Mode.DENYING
        result = client.execute(WRITE)
    assert isinstance(result, Invalid) and "lacks the role" in result.message


@pytest.mark.parametrize("cluster_id", ["", b"payments"])
def test_malformed_cluster_id_is_refused(cluster_id):
    with pytest.raises(ValueError, match="cluster_id"):
        ClientOptions(cluster_id=cluster_id)
