"""Shows with minimal histories that each check accepts a correct record and reports an incorrect one."""

import itertools
from typing import Any

import pytest

import checks
from history import Fault, History, Send
from stubs import Message, Operation, api, make_look_up, make_operation
from workload import BALANCE, INITIAL_BALANCE, LEDGER, LIST, PARTITION_COUNT

PARTITIONS = [b"site/group/%d" % index for index in range(PARTITION_COUNT)]
FIRST, SECOND = PARTITIONS[:2]


def make_stamp(number: int) -> bytes:
    return number.to_bytes(checks.STAMP_SIZE, "big")


def make_send(start_time: float, end_time: float, operations: list[Message], request_id: bytes = b"",
              outcome: int = api.COMMITTED, provisional: Message = None, **fields: Any) -> Send:
    if request_id and outcome == api.COMMITTED:
        fields.setdefault("stamp", make_stamp(request_id[0]))
    answers = [*([provisional] if provisional else []), api.Answer(outcome=outcome, **fields)]
    transaction = api.Transaction(request_id=request_id, operations=operations)
    return Send("node", transaction, start_time, answers=answers, end_time=end_time)


def make_append(start_time: float, end_time: float, request_id: bytes = b"a",
                partitions: tuple[bytes, ...] = (FIRST,), **fields: Any) -> Send:
    operations = [make_operation(Operation.APPEND, partition, LIST, bytes_value=request_id)
                  for partition in partitions]
    return make_send(start_time, end_time, operations, request_id, **fields)


def make_read(start_time: float, end_time: float, *values: bytes | None, **fields: Any) -> Send:
    """Reads the lists of the first len(values) partitions."""
    operations = [make_operation(Operation.GET, partition, LIST) for partition in PARTITIONS[: len(values)]]
    results = [api.Result(operation_index=index, bytes_value=value) for index, value in enumerate(values)]
    return make_send(start_time, end_time, operations, results=results, **fields)


def make_add(start_time: float, end_time: float, request_id: bytes, amount: int,
             is_rejected: bool = False) -> Send:
    operations = [make_operation(Operation.ADD, FIRST, BALANCE, amount=amount, min=0)]
    fields = {"outcome": api.REJECTED, "reject_reason": api.BELOW_MIN} if is_rejected else {}
    return make_send(start_time, end_time, operations, request_id, **fields)


def make_audit(*changes: int) -> Send:
    operations = [make_operation(Operation.GET, partition, BALANCE) for partition in PARTITIONS]
    return make_send(0, 1, operations, results=[
        api.Result(operation_index=index, integer_value=INITIAL_BALANCE + change)
        for index, change in enumerate(changes)])


def make_ledger_scan(*numbers: int) -> Send:
    entries = [api.Entry(item=LEDGER + make_stamp(number), integer_value=1) for number in numbers]
    return make_send(0, 1, [make_operation(Operation.SCAN, FIRST, LEDGER)],
                     results=[api.Result(entries=entries)])


def make_append_look_up(start_time: float, outcome: int) -> Send:
    append = make_append(start_time, start_time + 1, outcome=outcome)
    append.transaction = make_look_up(append.transaction)
    return append


def make_write_skew(second_outcome: int, reason: int) -> list[Send]:
    """Returns two concurrent writes, each of which requires the absence of the other."""
    def make_operations(checked: bytes, written: bytes) -> list[Message]:
        return [make_operation(Operation.CHECK_RANGE, checked),
                make_operation(Operation.PUT, written, b"row", integer_value=1)]
    return [make_send(0, 1, make_operations(FIRST, SECOND), b"a"),
            make_send(0, 1, make_operations(SECOND, FIRST), b"b", second_outcome, reject_reason=reason)]


def make_provisional(value: bytes) -> Message:
    return api.Answer(outcome=api.COMMITTED, provisional=True, results=[api.Result(bytes_value=value)])


def replace_answers(send: Send, *provisional_flags: bool) -> Send:
    send.answers = [api.Answer(outcome=api.COMMITTED, provisional=flag) for flag in provisional_flags]
    return send


APPEND = make_append(0, 1)
BOTH_APPENDS = make_append(0, 9, partitions=(FIRST, SECOND))
ABORTED_APPEND = make_append(0, 1, outcome=api.ABORTED, abort_reason=api.ROLLED_BACK)
UNKNOWN_APPEND = make_append(0, 1, outcome=api.UNKNOWN)
DUPLICATE_APPEND = make_append(4, 5, duplicate=True)
CREDIT = make_add(0, 1, b"c", 10)

# Each anomaly has a correct list of sends and an incorrect one. The faults last from time 10 to 20.
CASES: dict[checks.Check, dict[str, tuple[list[Send], list[Send]]]] = {
    checks.check_answer_sequences: {
        f"flags {flags}": ([replace_answers(make_append(0, 1), True, False)],
                           [replace_answers(make_append(0, 1), *flags)])
        for flags in [(), (True,), (False, True), (False, False), (True, True, False)]},
    checks.check_provisional_results: {
        "changed result": ([make_read(0, 1, b"a", provisional=make_provisional(b"a"))],
                           [make_read(0, 1, b"a", provisional=make_provisional(b"b"))])},
    checks.check_stable_outcomes: {
        "executed twice": ([APPEND, DUPLICATE_APPEND], [APPEND, make_append(4, 5)]),
        "changed stamp": ([APPEND, DUPLICATE_APPEND],
                          [APPEND, make_append(4, 5, duplicate=True, stamp=make_stamp(1))]),
        "changed outcome": ([APPEND, make_append_look_up(2, api.COMMITTED)],
                            [APPEND, make_append_look_up(2, api.REJECTED)]),
        "lost id": ([APPEND, make_append_look_up(0.5, api.NOT_FOUND)],
                    [APPEND, make_append_look_up(2, api.NOT_FOUND)])},
    checks.check_id_conflicts: {
        "other operations": ([APPEND, make_append(2, 3, partitions=(FIRST, SECOND), outcome=api.ID_CONFLICT)],
                             [APPEND, make_append(2, 3, partitions=(FIRST, SECOND), duplicate=True)])},
    checks.check_definite_aborts: {
        "resend is a duplicate": ([UNKNOWN_APPEND, DUPLICATE_APPEND], [ABORTED_APPEND, DUPLICATE_APPEND]),
        "look-up finds it": ([ABORTED_APPEND, make_append_look_up(2, api.NOT_FOUND)],
                             [ABORTED_APPEND, make_append_look_up(2, api.COMMITTED)])},
    checks.check_strict_serializability: {
        "stale read": ([APPEND, make_read(0.5, 3, None)], [APPEND, make_read(2, 3, None)]),
        "read of a later write": ([make_read(0, 3, b"a"), make_append(2, 3)],
                                  [make_read(0, 1, b"a"), make_append(2, 3)]),
        "non-monotonic reads": ([BOTH_APPENDS, make_read(1, 2, None), make_read(3, 4, b"a")],
                                [BOTH_APPENDS, make_read(1, 2, b"a"), make_read(3, 4, None)]),
        "partial commit": ([BOTH_APPENDS, make_read(1, 2, b"a", b"a")],
                           [BOTH_APPENDS, make_read(1, 2, b"a", None)]),
        "aborted read": ([ABORTED_APPEND, make_read(2, 3, None)], [ABORTED_APPEND, make_read(2, 3, b"a")]),
        "applied twice": ([UNKNOWN_APPEND, DUPLICATE_APPEND, make_read(2, 3, b"a")],
                          [UNKNOWN_APPEND, DUPLICATE_APPEND, make_read(6, 7, b"aa")]),
        "writes out of real-time order": ([APPEND, make_append(0, 3, b"b"), make_read(4, 5, b"ba")],
                                          [APPEND, make_append(2, 3, b"b"), make_read(4, 5, b"ba")]),
        "write skew": (make_write_skew(api.REJECTED, api.CHECK_FAILED), make_write_skew(api.COMMITTED, 0)),
        "stale rejection": ([CREDIT, make_add(0, 3, b"d", -10, is_rejected=True)],
                            [CREDIT, make_add(2, 3, b"d", -10, is_rejected=True)]),
        "transient overdraft": ([make_add(0, 3, b"d", -10), make_add(2, 3, b"c", 10)],
                                [make_add(0, 1, b"d", -10), make_add(2, 3, b"c", 10)])},
    checks.check_balances: {
        "partial transfer": ([make_audit(-5, 5, 0, 0)], [make_audit(-5, 0, 0, 0)]),
        "overdraft": ([make_audit(-INITIAL_BALANCE, INITIAL_BALANCE, 0, 0)],
                      [make_audit(-INITIAL_BALANCE - 1, INITIAL_BALANCE, 1, 0)])},
    checks.check_stamps: {
        "row before a scanned row": ([make_ledger_scan(1, 2), make_ledger_scan(1, 2, 3)],
                                     [make_ledger_scan(1, 3), make_ledger_scan(1, 2, 3)]),
        "shared stamp": ([APPEND, make_append(2, 3, b"b")],
                         [APPEND, make_append(2, 3, b"b", stamp=APPEND.final.stamp)])},
    checks.check_isolated_sites: {
        "confirmed read": ([make_read(9, 12, None), make_read(11, 21, None)], [make_read(11, 12, None)])},
    checks.check_lost_majorities: {
        "confirmed write": ([make_append(11, 21)], [make_append(11, 12)])},
    checks.check_durability: {
        "lost write": ([APPEND, make_read(2, 3, b"a")], [APPEND, make_read(2, 3, None)])},
}


def run_check(check: checks.Check, sends: list[Send]) -> list[str]:
    history = History(sends, [Fault("isolate", "node", 10, 20), Fault("lose-majority", "site", 10, 20)])
    return list(check(history, history.collect_requests()))


@pytest.mark.parametrize("check, anomaly", itertools.chain.from_iterable(
    itertools.product([check], CASES[check]) for check in checks.CHECKS))
def test_check_reports_only_the_incorrect_history(check: checks.Check, anomaly: str) -> None:
    correct_sends, incorrect_sends = CASES[check][anomaly]
    assert run_check(check, correct_sends) == []
    assert run_check(check, incorrect_sends) != []
