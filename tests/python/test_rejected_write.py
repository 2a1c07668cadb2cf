"""A rejected write leaves transact only if it fails at a point where the body's reads hold."""

import pytest
from fake_node import COMMITTED, FakeNode, make_rejection

from tideline import Client, ClientOptions, Committed, Rejected
from tideline.v1 import tideline_pb2 as proto

OPTIONS = ClientOptions(timeout=60)


def make_get_answer(value, operation_index=0):
    field = {} if value is None else {"integer_value" if isinstance(value, int) else "bytes_value": value}
    result = proto.Result(operation_index=operation_index, **field)
    return [proto.Answer(outcome=proto.COMMITTED, results=[result])]


@pytest.mark.parametrize(
    "reason, failing_value, passing_value",
    [
        (proto.BELOW_MIN, 9, 10),
        (proto.ABOVE_MAX, 111, 110),
        (proto.WRONG_TYPE, b"text", 10),
    ],
)
def test_add_must_fail_on_value_at_validation(reason, failing_value, passing_value):
    def pay_with_fee(transaction):
        transaction.get("savings", "balance")
        transaction.add("checking", "balance", -1)
        transaction.add("checking", "balance", -9, min=0, max=100)

    for value, expected_type in ((failing_value, Rejected), (passing_value, Committed)):
        script = make_get_answer(0), [make_rejection(2, reason)], make_get_answer(value, 1)
        with FakeNode(*script, make_get_answer(0), [COMMITTED]) as node:
            with Client(node.address, OPTIONS) as client:
                assert isinstance(client.transact(pay_with_fee), expected_type)


def test_rejected_commit_is_sent_once_without_allow_resend():
    script = [make_rejection(1, proto.BELOW_MIN)], [COMMITTED], [make_rejection(0, proto.BELOW_MIN)]
    with FakeNode(*script) as node:
        with Client(node.address, OPTIONS) as client:
            result = client.transact(
                lambda transaction: transaction.add("checking", "balance", -1, min=0),
                request_id="id",
                id_partition="orders",
                allow_resend=False,
            )
    assert isinstance(result, Rejected) and result.reason.name == "BELOW_MIN"
    assert [send.operations[-1].kind for send in node.sends].count(proto.Operation.ADD) == 1
    assert node.sends[-1].reject_reason == proto.BELOW_MIN


@pytest.mark.parametrize("key_count, expected_type", [(15, Committed), (20, Rejected)])
def test_limit_on_appended_bytes_is_reported_if_appends_can_reach_it(key_count, expected_type):
    def append_to_statements(transaction):
        transaction.get("statements", "period")
        for index in range(key_count):
            transaction.append("statements", str(index), b"x")

    rejection = make_rejection(key_count, proto.VALUE_TOO_LARGE)
    script = make_get_answer(0), [rejection], make_get_answer(bytes(900_000), 1)
    with FakeNode(*script, make_get_answer(0), [COMMITTED]) as node, Client(node.address, OPTIONS) as client:
        assert isinstance(client.transact(append_to_statements), expected_type)


@pytest.mark.parametrize(
    "validation, expected_type",
    [
        (make_rejection(1, proto.RESULT_TOO_LARGE), Rejected),
        (make_rejection(0), Committed),
        (proto.Answer(outcome=proto.SNAPSHOT), Committed),
    ],
)
def test_rejected_scan_must_fail_in_a_snapshot_in_which_the_earlier_reads_hold(validation, expected_type):
    def scan_current_partition(transaction):
        if transaction.get("pointer", "partition") == 0:
            transaction.scan("large")

    script = make_get_answer(0), [make_rejection(0, proto.RESULT_TOO_LARGE)], [validation], make_get_answer(1)
    with FakeNode(*script, [COMMITTED]) as node, Client(node.address, OPTIONS) as client:
        assert isinstance(client.transact(scan_current_partition), expected_type)
    assert node.sends[2].read_options.mode == proto.ReadOptions.FRESH
    assert [operation.partition for operation in node.sends[2].operations] == [b"pointer", b"large"]


def test_stored_rejection_touches_the_partition_of_the_failed_read():
    with FakeNode([make_rejection(0, proto.RESULT_TOO_LARGE)], [COMMITTED], [make_rejection(0)]) as node:
        with Client(node.address, OPTIONS) as client:
            client.transact(lambda body: body.scan("large"), request_id="id", id_partition="order")
    assert {operation.partition for operation in node.sends[2].operations} == {b"order", b"large"}
