"""Each argument is taken as the caller meant it, or refused."""

import math
from decimal import Decimal

import pytest
from fake_node import FakeNode

from tideline import Client, ClientOptions, Row, ScanRange, Transaction, minimum
from tideline.v1 import tideline_pb2 as proto

WRITE = Transaction().add("alice", "balance", 1)


class Int64:
    """Like a NumPy integer, it is no int."""

    def __init__(self, value):
        self.value = value

    def __index__(self):
        return self.value


@pytest.fixture
def node():
    with FakeNode() as node:
        yield node


@pytest.fixture
def client(node):
    with Client(node.address, ClientOptions(timeout=60)) as client:
        yield client


def test_body_sees_its_add_of_other_integer_type(client):
    def pay_twice(transaction):
        transaction.put("alice", "balance", 100)
        amount = Int64(-70)
        transaction.add("alice", "balance", amount)
        amount.value = 0
        transaction.put("bob", "balance", Int64(70))
        return transaction.get("alice", "balance"), transaction.get("bob", "balance")

    assert client.transact(pay_twice).require_commit().return_value == (30, 70)


def test_builder_takes_other_integer_type_for_every_value():
    def encode_operations(value):
        transaction = Transaction().put("p", "i", value).put_stamped("p", "i", value)
        transaction.check_equals("p", "i", value).check_range("p", ScanRange(), [Row(b"i", value)])
        return transaction.encode_operations()

    assert encode_operations(Int64(7)) == encode_operations(7)


@pytest.mark.parametrize("method", ["put", "add"])
@pytest.mark.parametrize("value", [minimum(1, 2), 1.5, bytearray(b"1")], ids=repr)
def test_value_that_body_cannot_read_is_refused_and_not_written(client, node, method, value):
    def write_value(transaction):
        with pytest.raises(TypeError):
            getattr(transaction, method)("alice", "balance", value)

    client.transact(write_value).require_commit()
    assert not node.sends


def test_nan_timeout_is_refused(client):
    with pytest.raises(ValueError, match="timeout is NaN"):
        client.submit(WRITE, timeout=math.nan)


def test_options_take_other_numeric_types(node):
    options = ClientOptions(timeout=Decimal(60), failover_timeout=Decimal(1), max_pending_requests=Int64(1))
    with Client(node.address, options) as client:
        client.submit(WRITE, timeout=Decimal(60)).result(60).require_commit()


@pytest.mark.parametrize("seconds, expected_ms", [(0.0159, 15), (1.001, 1001), (math.inf, 0xFFFF_FFFF)])
def test_max_staleness_is_not_rounded_up(seconds, expected_ms):
    with FakeNode([proto.Answer(outcome=proto.SNAPSHOT)]) as node, Client(node.address) as client:
        client.read_snapshot(Transaction().get("p", "i"), max_staleness=seconds, timeout=60)
    assert node.sends[0].read_options.max_staleness_ms == expected_ms


def test_port_does_not_wrap():
    with pytest.raises(ValueError, match="HOST:PORT"):
        Client("127.0.0.1:65536")
