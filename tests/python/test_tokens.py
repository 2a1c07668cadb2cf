"""The tokens that writes carry, and the other fields that depend on the node's api_version."""

from fake_node import FakeNode

from tideline import Client, ClientOptions, IdScope, Transaction
from tideline.v1 import tideline_pb2 as proto

OPTIONS = ClientOptions(timeout=60, failover_timeout=60)
WRITE = Transaction().add("alice", "balance", 1)


def make_node(*tokens):
    return FakeNode(*([proto.Answer(outcome=proto.COMMITTED, token=token)] for token in tokens))


def test_write_carries_bytewise_greatest_token_of_earlier_results():
    with make_node(b"a", b"\x80", b"b") as node, Client(node.address, OPTIONS) as client:
        for transaction in (WRITE, Transaction().check_exists("alice", "balance"), WRITE, WRITE):
            client.execute(transaction)
    assert [send.tokens for send in node.sends] == [[], [], [b"\x80"], [b"\x80"]]


def test_token_of_caller_applies_only_to_its_request():
    with make_node(b"a") as node, Client(node.address, OPTIONS) as client:
        client.execute(WRITE, token=b"z")
        client.transact(lambda transaction: transaction.add("p", "i", 1), token=b"y")
    assert [sorted(send.tokens) for send in node.sends] == [[b"z"], [b"a", b"y"]]


def test_id_scope_is_sent_only_to_a_node_that_accepts_it():
    options = {"request_id": "7", "id_partition": "alice", "id_scope": IdScope.PARTITION}
    for api_version, expected_scope in ((0, proto.ID_SCOPE_GLOBAL), (1, proto.ID_SCOPE_PARTITION)):
        with make_node(b"a") as node, Client(node.address, OPTIONS) as client:
            node.api_version = api_version
            client.execute(WRITE, **options)
            client.transact(lambda transaction: transaction.add("p", "i", 1), **options)
        assert [send.id_scope for send in node.sends] == [expected_scope] * 2


def test_node_of_earlier_release_gets_no_new_field():
    with make_node(b"a") as node, Client(node.address, OPTIONS) as client:
        node.api_version = 0
        client.execute(WRITE)
        client.execute(WRITE)
    assert [(send.tokens, send.resend_timeout_ms) for send in node.sends] == [([], 0)] * 2
