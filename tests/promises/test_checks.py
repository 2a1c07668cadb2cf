"""Shows with minimal histories that each check accepts a correct record and reports an incorrect one."""

import itertools
from collections.abc import Sequence
from typing import Any

import pytest

import checks
import payments
import snapshot_checks
from history import Fault, History, Pass, Send
from model import compute_row_weight
from stubs import Message, Operation, api, make_look_up, make_operation
from workload import BALANCE, COUNTER, INITIAL_BALANCE, LEDGER, LIST, PARTITION_COUNT

PARTITIONS = [b"site/group/%d" % index for index in range(PARTITION_COUNT)]
FIRST, SECOND = PARTITIONS[:2]


def make_stamp(number: int) -> bytes:
    """`number` is the clock."""
    return number.to_bytes(8, "big").ljust(checks.STAMP_SIZE, b"\0")


def make_token(number: int) -> bytes:
    return number.to_bytes(snapshot_checks.TOKEN_SIZE, "big")


def make_send(start_time: float, end_time: float, operations: list[Message], request_id: bytes = b"",
              outcome: int = api.COMMITTED, provisional: Message = None, **fields: Any) -> Send:
    if request_id and outcome == api.COMMITTED:
        fields.setdefault("stamp", make_stamp(request_id[0]))
    fields.setdefault("token", make_token(request_id[0] if request_id else 1))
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


def make_snapshot(start_time: float, *values: bytes | None, mode: int = api.ReadOptions.LOCAL,
                  read_token: bytes = b"", **fields: Any) -> Send:
    """Lasts 0.5 s, and has the default staleness bound of 2 s."""
    send = make_read(start_time, start_time + 0.5, *values, **{"outcome": api.SNAPSHOT, **fields})
    send.transaction.read_options.CopyFrom(api.ReadOptions(mode=mode, token=read_token))
    return send


def make_conflict(**stored_fields: Any) -> Send:
    """Sends the id of APPEND with operations that start in another partition."""
    return make_append(2, 3, partitions=(SECOND, FIRST), outcome=api.ID_CONFLICT,
                       stored_answer=api.Answer(**stored_fields))


def make_discarded_rejection() -> Send:
    send = make_append(0, 1, outcome=api.REJECTED)
    send.transaction.discard_rejection = True
    return send


def make_remote_rejection(start_time: float) -> list[Send]:
    """Returns a send at `start_time` that starts in FIRST, and a resend that another site rejects."""
    operations = [make_operation(Operation.GET, FIRST, BALANCE),
                  make_operation(Operation.ADD, b"other/group/0", BALANCE, must_exist=True)]
    sends = [make_send(start_time, 12, operations, b"a", api.UNKNOWN),
             make_send(12, 13, operations, b"a", api.REJECTED, failed_operation=1, duplicate=True)]
    for send in sends:
        send.transaction.id_partition = operations[1].partition
    return sends


def make_recipe_history(operations: list[Message], balances: tuple[int, int],
                        results: dict[int, int] | None = None, **fields: Any) -> list[Send]:
    """Runs `operations` on balances of 40, a hold of 10 and a limit of 5, and then reads `balances`."""
    rows = [(FIRST, BALANCE, 40), (SECOND, BALANCE, 40), (FIRST, payments.HOLD, 10),
            (FIRST, payments.LIMIT, 5)]
    puts = [make_operation(Operation.PUT, partition, item, integer_value=value)
            for partition, item, value in rows]
    gets = [make_operation(Operation.GET, partition, BALANCE) for partition in (FIRST, SECOND)]
    return [make_send(0, 1, puts, b"a"),
            make_send(2, 3, operations, b"b", results=make_integer_results(results or {}), **fields),
            make_send(4, 5, gets, results=make_integer_results(dict(enumerate(balances))))]


def make_integer_results(values: dict[int, int]) -> list[Message]:
    return [api.Result(operation_index=index, integer_value=value) for index, value in values.items()]


def make_running_balance_history(row_value: int) -> list[Send]:
    rows = [api.Entry(item=LEDGER + make_stamp(ord("b")) + b"\0\4", integer_value=row_value)]
    return [*make_recipe_history(payments.make_running_balances(FIRST, SECOND, 3), (37, 43), {2: 37, 3: 43}),
            make_send(4, 5, [make_operation(Operation.SCAN, FIRST, LEDGER, limit=1)],
                      results=[api.Result(entries=rows)])]


def make_hot_history(start_time: float, *values: int, outcome: int = api.COMMITTED) -> list[Send]:
    """Returns two transfers that end at time 1, and a read that starts at `start_time`."""
    partitions = [b"site/hot.0/0", b"site/hot.0/1"]
    transfer = [make_operation(Operation.ADD, partition, COUNTER, amount=amount)
                for partition, amount in zip(partitions, (-1, 1))]
    read = [make_operation(Operation.GET, partition, COUNTER) for partition in partitions]
    return [make_send(0, 1, transfer, b"a"), make_send(0, 1, transfer, b"b"),
            make_send(start_time, 3, read, b"r", outcome=api.ABORTED),
            make_send(start_time, 3, read, b"r", outcome,
                      results=make_integer_results(dict(enumerate(values))))]


def make_export(value: bytes) -> Pass:
    return Pass(None, compute_row_weight(None, (FIRST, LIST), value), 2, 3)


APPEND = make_append(0, 1)
BOTH_APPENDS = make_append(0, 9, partitions=(FIRST, SECOND))
ABORTED_APPEND = make_append(0, 1, outcome=api.ABORTED, abort_reason=api.ROLLED_BACK)
UNKNOWN_APPEND = make_append(0, 1, outcome=api.UNKNOWN)
DUPLICATE_APPEND = make_append(4, 5, duplicate=True)
CREDIT = make_add(0, 1, b"c", 10)
CONFLICT = make_conflict(outcome=api.COMMITTED, stamp=APPEND.final.stamp)
SECOND_APPEND = make_append(0, 9, b"b", (SECOND,))
SLOW_APPEND = make_append(0, 9)
PROVISIONAL = make_provisional(b"a")
FRESH = api.ReadOptions.FRESH
# The first credit is in another key group than the second, and has the lower stamp.
CREDITS = [make_send(0, 9, [make_operation(Operation.ADD, b"site/other/0", BALANCE, amount=1)], b"a"),
           make_add(0, 9, b"c", 10)]
TRANSFER = make_send(0, 9, [make_operation(Operation.ADD, partition, BALANCE, amount=amount)
                            for partition, amount in ((FIRST, -5), (SECOND, 5))], b"t")
LIMITED_PAYMENT = payments.make_limited_payment(FIRST, SECOND, 6)
CAPTURE = payments.make_capture(FIRST, SECOND, 20)
UNCOVERED_CAPTURE = payments.make_capture(FIRST, SECOND, 22)

# Each anomaly has a correct list of sends and an incorrect one. The faults last from time 10 to 20.
CASES: dict[checks.Check, dict[str, tuple[Sequence[Send | Pass], Sequence[Send | Pass]]]] = {
    checks.check_answer_sequences: {
        f"flags {flags}": ([replace_answers(make_append(0, 1), True, False)],
                           [replace_answers(make_append(0, 1), *flags)])
        for flags in [(), (True,), (False, True), (False, False), (True, True, False)]} | {
        "committed snapshot": ([make_snapshot(0, None)], [make_snapshot(0, None, outcome=api.COMMITTED)]),
        "provisional snapshot": ([make_snapshot(0, b"a")],
                                 [make_snapshot(0, b"a", provisional=PROVISIONAL)])},
    checks.check_withdrawals: {
        "rejected by its only shard": (
            [make_read(0, 1, b"a", b"a", provisional=PROVISIONAL, outcome=api.REJECTED)],
            [make_read(0, 1, b"a", provisional=PROVISIONAL, outcome=api.REJECTED)]),
        "id conflict on its only shard": (
            [make_append(0, 1, partitions=(FIRST, SECOND), provisional=PROVISIONAL, outcome=api.ID_CONFLICT)],
            [make_append(0, 1, provisional=PROVISIONAL, outcome=api.ID_CONFLICT)]),
        "undocumented outcome": ([make_append(0, 1, provisional=PROVISIONAL, outcome=api.ABORTED)],
                                 [make_append(0, 1, provisional=PROVISIONAL, outcome=api.INVALID)])},
    checks.check_causes: {
        name: ([make_append(0, 1, outcome=api.ABORTED, abort_reason=api.CONFLICT,
                            cause=api.CAUSE_LOCK_TIMEOUT)],
               [make_append(0, 1, outcome=api.ABORTED, abort_reason=api.CONFLICT, cause=cause)])
        for name, cause in {"no cause": 0, "cause of another reason": api.CAUSE_NO_LEADER}.items()},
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
        "other operations": ([APPEND, CONFLICT],
                             [APPEND, make_append(2, 3, partitions=(FIRST, SECOND), duplicate=True)]),
        "reordered retry commits": ([APPEND, CONFLICT],
                                    [APPEND, make_append(2, 3, partitions=(SECOND, FIRST))]),
        "no stored outcome": ([APPEND, CONFLICT], [APPEND, make_conflict()]),
        "results of other operations": ([APPEND, CONFLICT], [APPEND, make_conflict(
            outcome=api.COMMITTED, stamp=APPEND.final.stamp, results=make_integer_results({3: 1}))]),
        "other stored stamp": ([APPEND, CONFLICT],
                               [APPEND, make_conflict(outcome=api.COMMITTED, stamp=make_stamp(1))])},
    checks.check_definite_aborts: {
        "resend is a duplicate": ([UNKNOWN_APPEND, DUPLICATE_APPEND], [ABORTED_APPEND, DUPLICATE_APPEND]),
        "discarded rejection is stored": (
            [make_discarded_rejection(), make_append(2, 3)],
            [make_discarded_rejection(), make_append(2, 3, outcome=api.REJECTED, duplicate=True)]),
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
        "effect of an id conflict": ([APPEND, CONFLICT, make_read(4, 5, b"a", None)],
                                     [APPEND, CONFLICT, make_read(4, 5, b"a", b"a")]),
        "stale read after an id conflict": ([SLOW_APPEND, CONFLICT, make_read(2, 5, None)],
                                            [SLOW_APPEND, CONFLICT, make_read(4, 5, None)]),
        "ignored limit": (make_recipe_history(LIMITED_PAYMENT, (40, 40), outcome=api.REJECTED,
                                              reject_reason=api.ABOVE_MAX, failed_operation=1),
                          make_recipe_history(LIMITED_PAYMENT, (34, 46), {0: 5})),
        "quotient rounded down": (make_recipe_history(CAPTURE, (33, 47), {0: 10}),
                                  make_recipe_history(CAPTURE, (34, 46), {0: 10})),
        "ignored condition": (make_recipe_history(UNCOVERED_CAPTURE, (40, 40), outcome=api.REJECTED,
                                                  reject_reason=api.CHECK_FAILED, failed_operation=1),
                              make_recipe_history(UNCOVERED_CAPTURE, (33, 47), {0: 10})),
        "sweep without its credit": (
            make_recipe_history(payments.make_sweep(FIRST, SECOND, 30), (30, 50), {0: 40}),
            make_recipe_history(payments.make_sweep(FIRST, SECOND, 30), (30, 40), {0: 40})),
        "ignored guard": (make_recipe_history(payments.make_sweep(FIRST, SECOND, 45), (40, 40), {0: 40}),
                          make_recipe_history(payments.make_sweep(FIRST, SECOND, 45), (45, 35), {0: 40})),
        "stale running balance": (make_running_balance_history(37), make_running_balance_history(40)),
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
        "confirmed read": ([make_read(9, 12, None), make_read(11, 21, None)], [make_read(11, 12, None)]),
        "id conflict": ([make_append(9, 12, outcome=api.ID_CONFLICT)],
                        [make_append(11, 12, outcome=api.ID_CONFLICT)])},
    checks.check_lost_majorities: {
        "confirmed write": ([make_append(11, 21)], [make_append(11, 12)]),
        "confirmed read": ([make_read(9, 12, None)], [make_read(11, 12, None)]),
        "stored outcome": ([UNKNOWN_APPEND, make_append(11, 21, duplicate=True)],
                           [UNKNOWN_APPEND, make_append(11, 12, duplicate=True)]),
        "look-up": ([APPEND, make_append_look_up(21, api.COMMITTED)],
                    [APPEND, make_append_look_up(11, api.COMMITTED)]),
        "rejection that only its id_partition stores": (make_remote_rejection(9), make_remote_rejection(11)),
        "second shard": ([make_append(11, 12, partitions=(b"other/group/0",))],
                         [make_append(11, 12, partitions=(b"other/group/0", FIRST))])},
    checks.check_durability: {
        "lost write": ([APPEND, make_read(2, 3, b"a")], [APPEND, make_read(2, 3, None)])},
    snapshot_checks.check_stamp_order: {
        "debit before its credit": ([CREDIT, make_add(2, 3, b"d", -10)],
                                    [CREDIT, make_add(2, 3, b"b", -10)])},
    snapshot_checks.check_snapshot_prefixes: {
        "partial commit": ([BOTH_APPENDS, make_snapshot(1, b"a", b"a")],
                           [BOTH_APPENDS, make_snapshot(1, b"a", None)]),
        "gap": ([APPEND, SECOND_APPEND, make_snapshot(1, b"a", None)],
                [APPEND, SECOND_APPEND, make_snapshot(1, None, b"b")]),
        "rolled-back write": ([ABORTED_APPEND, SECOND_APPEND, make_snapshot(1, None)],
                              [ABORTED_APPEND, SECOND_APPEND, make_snapshot(1, b"a")]),
        "later write": ([make_append(2, 3), make_snapshot(2, b"a")],
                        [make_append(2, 3), make_snapshot(1, b"a")])},
    snapshot_checks.check_snapshot_staleness: {
        "local": ([APPEND, make_snapshot(2.9, None)], [APPEND, make_snapshot(3.1, None)]),
        "fresh": ([APPEND, make_snapshot(0.9, None, mode=FRESH)],
                  [APPEND, make_snapshot(1.1, None, mode=FRESH)])},
    snapshot_checks.check_snapshot_tokens: {
        "no token": ([APPEND], [make_append(0, 1, token=b"")]),
        **{name: ([*sends, make_snapshot(4, None, read_token=make_token(4))],
                  [*sends, make_snapshot(4, None, read_token=make_token(read_token))])
           for name, sends, read_token in [
               ("token of a write", [APPEND], ord("a")),
               ("greater token", [APPEND], ord("z")),
               ("token of a strict read", [SLOW_APPEND, make_read(1, 2, b"a", token=make_token(5))], 5),
               ("token of a snapshot", [SLOW_APPEND, make_snapshot(1, b"a", token=make_token(5))], 5)]}},
    snapshot_checks.check_isolated_snapshots: {
        "local": ([make_snapshot(11.9, None)], [make_snapshot(12.1, None)]),
        "fresh": ([make_snapshot(9.9, None, mode=FRESH)], [make_snapshot(10.1, None, mode=FRESH)])},
    snapshot_checks.check_passes: {
        "partial transfer": ([TRANSFER, Pass(BALANCE, 0, 2, 3)], [TRANSFER, Pass(BALANCE, -5, 2, 3)]),
        "stale sum": ([CREDIT, Pass(BALANCE, 0, 0.5, 3)], [CREDIT, Pass(BALANCE, 0, 2, 3)]),
        "gap across groups": ([*CREDITS, Pass(BALANCE, 1, 2, 3)], [*CREDITS, Pass(BALANCE, 10, 2, 3)]),
        "wrong row": ([APPEND, make_export(b"a")], [APPEND, make_export(b"b")])},
    snapshot_checks.check_hot_reads: {
        "starved read": (make_hot_history(2, -2, 2), make_hot_history(2, outcome=api.ABORTED)),
        "partial transfer": (make_hot_history(0, -1, 1), make_hot_history(0, -1, 2)),
        "stale read": (make_hot_history(0, -1, 1), make_hot_history(2, -1, 1))},
}


def run_check(check: checks.Check, records: Sequence[Send | Pass]) -> list[str]:
    history = History([record for record in records if isinstance(record, Send)],
                      [Fault("isolate", "node", 10, 20), Fault("lose-majority", "site", 10, 20)],
                      [record for record in records if isinstance(record, Pass)])
    return list(check(history, history.collect_requests()))


@pytest.mark.parametrize("check, anomaly", itertools.chain.from_iterable(
    itertools.product([check], CASES[check]) for check in checks.CHECKS))
def test_check_reports_only_the_incorrect_history(check: checks.Check, anomaly: str) -> None:
    correct_sends, incorrect_sends = CASES[check][anomaly]
    assert run_check(check, correct_sends) == []
    assert run_check(check, incorrect_sends) != []
