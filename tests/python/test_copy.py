"""copy.copy of the library's mutable objects."""

import copy
import weakref

from fake_node import FakeNode

from tideline import AsyncClient, Client, ClientOptions, Transaction
from tideline.v1 import tideline_pb2 as proto


def make_template() -> Transaction:
    return Transaction().add("bank", "payment_count", 1)


def test_copies_of_a_transaction_are_independent() -> None:
    template = make_template()
    for payee in "abc":
        payment = copy.copy(template).only_if(1).add(payee, "balance", 100)
        expected = make_template().only_if(1).add(payee, "balance", 100)
        assert payment.encode_operations() == expected.encode_operations()
        assert (len(payment), payment.get_id_partition()) == (2, b"bank")
    assert template.encode_operations() == make_template().encode_operations()


def test_copy_of_a_snapshot_keeps_the_object_that_renews_the_lease() -> None:
    pin = proto.Answer(outcome=proto.SNAPSHOT, token=b"pin", page=proto.Page(shard_count=1))
    with FakeNode([pin]) as node, Client(node.address, ClientOptions(timeout=60)) as client:
        snapshot = client.pin_snapshot()
        reference = weakref.ref(snapshot)
        snapshot = copy.copy(snapshot)
        assert reference() is snapshot


def test_copy_of_a_client_is_that_client() -> None:
    with FakeNode() as node, Client(node.address) as blocking_client:
        for client in (blocking_client, AsyncClient(node.address)):
            assert copy.copy(client) is client
