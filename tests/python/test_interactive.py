"""What follows each attempt of an interactive transaction."""

import pytest
from fake_node import COMMITTED, LAST_ABORT, UNAVAILABLE, UNKNOWN, Answers, FakeNode, make_rejection

from tideline import (
    Aborted,
    Client,
    ClientOptions,
    InteractiveTransaction,
    NotCommittedError,
    Rejected,
    ScanRange,
    Unknown,
)
from tideline.v1 import tideline_pb2 as proto

OPTIONS = ClientOptions(timeout=60)


def make_read(integer: int) -> Answers:
    """Return a provisional answer that is never confirmed."""
    return [
        proto.Answer(outcome=proto.COMMITTED, provisional=True, results=[proto.Result(integer_value=integer)])
    ]


def double_balance(transaction: InteractiveTransaction) -> int:
    balance = transaction.get("alice", "balance")
    assert isinstance(balance, int)
    transaction.put("alice", "balance", 2 * balance)
    return balance


def raise_balance(transaction: InteractiveTransaction) -> None:
    transaction.delete("bob", "balance")
    raise ArithmeticError(transaction.get("alice", "balance"))


def test_repeats_after_conflict_with_new_id() -> None:
    with FakeNode(make_read(1), [make_rejection(0)], make_read(5), [COMMITTED]) as node:
        with Client(node.address, OPTIONS) as client:
            result = client.transact(double_balance).require_commit()
    assert (result.return_value, result.counts.attempt_count) == (5, 2)
    assert node.sends[1].request_id != node.sends[3].request_id
    operations = [(operation.kind, operation.integer_value) for operation in node.sends[3].operations]
    assert operations == [(proto.Operation.CHECK_EQUALS, 5), (proto.Operation.PUT, 10)]


def test_reads_partitions_apart_and_repeated_conflict_key_alone() -> None:
    sums: list[int] = []

    def add_balances(transaction: InteractiveTransaction) -> None:
        transaction.prefetch("alice", "balance")
        transaction.prefetch("bob", "balance")
        alice_balance, bob_balance = transaction.get("alice", "balance"), transaction.get("bob", "balance")
        assert isinstance(alice_balance, int) and isinstance(bob_balance, int)
        sums.append(alice_balance + bob_balance)
        transaction.put("alice", "balance", sums[-1])

    with FakeNode(
        *(make_read(1), make_read(10), [make_rejection(0)]),
        *(make_read(2), make_read(20), [make_rejection(0)]),
        *(make_read(3), [make_rejection(1)]),
        *(make_read(4), make_read(40), [COMMITTED]),
    ) as node:
        with Client(node.address, OPTIONS) as client:
            client.transact(add_balances).require_commit()
    assert sums == [11, 22, 23, 44]
    reused_check = node.sends[7].operations[1]
    assert (reused_check.kind, reused_check.integer_value) == (proto.Operation.CHECK_EQUALS, 20)


def test_never_repeats_body_after_unknown_outcome() -> None:
    with FakeNode(make_read(1), [UNKNOWN], [LAST_ABORT]) as node, Client(node.address, OPTIONS) as client:
        result = client.transact(double_balance)
    assert isinstance(result, Unknown)
    assert (result.id_partition, result.counts.attempt_count) == (b"alice", 1)
    assert node.sends[1].request_id == node.sends[2].request_id == result.request_id


def test_exception_leaves_only_after_reads_are_confirmed() -> None:
    with FakeNode(make_read(1), [make_rejection(0)], make_read(2), [COMMITTED]) as node:
        with Client(node.address, OPTIONS) as client, pytest.raises(ArithmeticError, match="2"):
            client.transact(raise_balance)
    assert len(node.sends[3].operations) == 1


def test_exception_is_dropped_if_reads_cannot_be_confirmed() -> None:
    with FakeNode(make_read(1), [UNKNOWN], [LAST_ABORT]) as node, Client(node.address, OPTIONS) as client:
        assert isinstance(client.transact(raise_balance), Aborted)


def test_rejected_write_leaves_only_after_reads_are_confirmed() -> None:
    rejection = [make_rejection(1, proto.BELOW_MIN)]
    with FakeNode(make_read(1), rejection, [make_rejection(0)], make_read(2), rejection, [COMMITTED]) as node:
        with Client(node.address, OPTIONS) as client:
            result = client.transact(double_balance)
    assert isinstance(result, Rejected)
    assert (result.failed_operation, result.counts.attempt_count) == (0, 2)


def test_only_deletes_widen_scan() -> None:
    def write_and_scan(transaction: InteractiveTransaction) -> None:
        transaction.put("p", "a", "value")
        transaction.add("p", "b", 1)
        transaction.delete("p", "c")
        transaction.scan("p", ScanRange(limit=10))

    no_rows = proto.Answer(outcome=proto.COMMITTED, results=[proto.Result(is_scan=True)])
    with FakeNode([no_rows], [COMMITTED]) as node, Client(node.address, OPTIONS) as client:
        client.transact(write_and_scan).require_commit()
    assert node.sends[0].operations[0].limit == 11


def test_pages_of_a_scan_double_while_their_rows_are_deleted() -> None:
    def delete_and_scan(transaction: InteractiveTransaction) -> None:
        for number in range(100, 400):
            transaction.delete("p", str(number))
        assert transaction.scan("p", ScanRange(limit=1))[0].item == b"400"

    def make_page(start: int, row_count: int) -> list[proto.Answer]:
        entries = [proto.Entry(item=b"%d" % (start + offset), integer_value=0) for offset in range(row_count)]
        return [proto.Answer(outcome=proto.COMMITTED, results=[proto.Result(is_scan=True, entries=entries)])]

    pages = [make_page(100, 65), make_page(165, 66), make_page(231, 132), make_page(363, 38)]
    with FakeNode(*pages, [COMMITTED]) as node, Client(node.address, OPTIONS) as client:
        client.transact(delete_and_scan).require_commit()
    assert [send.operations[0].limit for send in node.sends[:-1]] == [65, 66, 132, 38]


def test_chosen_id_needs_partition() -> None:
    with FakeNode() as node, Client(node.address, OPTIONS) as client:
        with pytest.raises(ValueError, match="needs an id_partition"):
            client.transact(double_balance, request_id="id")
    assert not node.sends


def test_third_attempt_reads_with_intent_and_commits_with_same_age() -> None:
    conflict = [make_rejection(0)]
    with FakeNode(make_read(1), conflict, make_read(2), conflict, make_read(3), [COMMITTED]) as node:
        with Client(node.address, OPTIONS) as client:
            assert client.transact(double_balance).counts.attempt_count == 3
    assert [send.intends_to_write for send in node.sends] == [False] * 4 + [True, False]
    assert [send.age for send in node.sends[:4]] == [0] * 4
    assert node.sends[4].age == node.sends[5].age > 0


def test_attempts_share_chosen_id_and_store_only_confirmed_rejection() -> None:
    conflict, rejection = [make_rejection(1)], [make_rejection(3, proto.BELOW_MIN)]
    with FakeNode(make_read(1), conflict, make_read(2), rejection, [COMMITTED], rejection) as node:
        with Client(node.address, OPTIONS) as client:
            result = client.transact(double_balance, request_id="id", id_partition="orders")
    assert isinstance(result, Rejected)
    assert (result.failed_operation, result.reason.name) == (0, "BELOW_MIN")
    writes = [send for send in node.sends if send.request_id]
    assert [send.discard_rejection for send in writes] == [True, True, False]
    stored_rejections = [(send.reject_reason, send.failed_operation) for send in writes]
    assert stored_rejections == [(0, 0), (0, 0), (proto.BELOW_MIN, 3)]
    for send in writes:
        assert send.request_id == b"id" and send.id_partition == send.operations[0].partition == b"orders"


@pytest.mark.parametrize("script", [[], [make_read(1)], [make_read(1), [COMMITTED]]])
def test_chosen_id_is_unknown_unless_its_outcome_is_stored(script: list[Answers]) -> None:
    """The read, the confirmation of the read, and the rejection of the id fail in turn."""
    with FakeNode(*script, [LAST_ABORT]) as node, Client(node.address, OPTIONS) as client:
        result = client.transact(raise_balance, request_id="id", id_partition="orders")
    assert isinstance(result, Unknown)
    assert (result.request_id, result.id_partition) == (b"id", b"orders")


def test_failed_read_prevents_commit_even_if_body_catches_it() -> None:
    def ignore_failure(transaction: InteractiveTransaction) -> None:
        with pytest.raises(NotCommittedError):
            transaction.get("alice", "balance")
        transaction.put("alice", "balance", 0)

    with FakeNode([UNAVAILABLE]) as node, Client(node.address, OPTIONS) as client:
        assert isinstance(client.transact(ignore_failure, allow_resend=False), Aborted)
    assert len(node.sends) == 1


def test_commit_checks_in_order_of_reads_and_names_id_partition() -> None:
    def read_partitions(transaction: InteractiveTransaction) -> None:
        transaction.scan("zoe")
        for partition in ("bob", "alice", "bob"):
            transaction.get(partition, "balance")
        transaction.delete("carol", "balance")

    empty_scan = proto.Answer(outcome=proto.COMMITTED, provisional=True, results=[proto.Result(is_scan=True)])
    with FakeNode([empty_scan], make_read(1), make_read(2), [COMMITTED]) as node:
        with Client(node.address, OPTIONS) as client:
            result = client.transact(read_partitions).require_commit()
    assert [operation.partition for operation in node.sends[3].operations] == b"zoe bob alice carol".split()
    assert result.id_partition == b"zoe"
