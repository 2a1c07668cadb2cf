"""Expressions through the Python library and the command line."""

import operator
import random
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest
from documentation import BLOCKS
from local_cluster import LocalCluster

from tideline import (
    Client,
    Committed,
    Expression,
    IdConflict,
    Invalid,
    Rejected,
    RejectReason,
    ScanRange,
    Transaction,
    get_cluster_time,
    maximum,
    minimum,
    multiply_divide,
    select,
)

# The functions of docs/applications/recipes.md.
RECIPES: dict[str, Any] = {}
exec(BLOCKS["recipes.py"], RECIPES)

# Pairs of a function on expressions and its model on integers.
BINARY_OPERATORS: list[tuple[Callable[..., Any], Callable[[int, int], int]]] = [
    *((function, function) for function in (operator.add, operator.sub, operator.mul)),
    *((function, function) for function in (operator.eq, operator.ne, operator.lt)),
    *((function, function) for function in (operator.le, operator.gt, operator.ge)),
    (minimum, min),
    (maximum, max),
    (operator.and_, lambda left, right: bool(left and right)),
    (operator.or_, lambda left, right: bool(left or right)),
    (lambda left, right: multiply_divide(left, right, 4), lambda left, right: int(left * right / 4)),
    (lambda left, right: select(left, right, 9), lambda left, right: right if left else 9),
]


def read_values(client: Client, *keys: tuple[str, str]) -> list[Any]:
    transaction = Transaction()
    for key in keys:
        transaction.get(*key)
    return list(client.execute(transaction).require_commit().values.values())


def execute_all(client: Client, transactions: list[Transaction]) -> Counter[Any]:
    """Run `transactions` concurrently, and count the commits and each reason for a rejection."""
    results = [future.result() for future in [client.submit(transaction) for transaction in transactions]]
    assert all(isinstance(result, (Committed, Rejected)) for result in results), results
    return Counter(result.reason if isinstance(result, Rejected) else "committed" for result in results)


@pytest.mark.parametrize("target", ["virginia/operands", "tokyo/results"])
def test_operators_match_python(client: Client, target: str) -> None:
    integers = [-7, 0, 3]
    transaction = Transaction()
    for integer in integers:
        transaction.put("virginia/operands", str(integer), integer)
    reads = {integer: transaction.read("virginia/operands", str(integer)) for integer in integers}
    cases: list[tuple[Expression, int]] = []
    for left, left_read in reads.items():
        cases += [(-left_read, -left), (~left_read, not left), (left_read.value_or(1), left)]
        for right, right_read in reads.items():
            for build, evaluate in BINARY_OPERATORS:
                for operands in ((left_read, right_read), (left, right_read), (left_read, right)):
                    cases.append((build(*operands), evaluate(left, right)))
    expected = {}
    for index, (expression, value) in enumerate(cases):
        expected[transaction.put(target, f"r{index}", expression).read(target, f"r{index}").index] = value
    values = client.execute(transaction).require_commit().values
    assert {index: values[index] for index in expected} == expected


@pytest.mark.parametrize("target", ["virginia/failures", "tokyo/failures"])
def test_failed_expression_rejects_and_names_its_operation(client: Client, target: str) -> None:
    client.execute(Transaction().put("virginia/failures", "text", "x")).require_commit()
    for item, build, reason in (
        ("absent", lambda read: read, RejectReason.MISSING_KEY),
        ("text", lambda read: read.value_or(0), RejectReason.WRONG_TYPE),
        ("absent", lambda read: multiply_divide(1, 1, read.exists()), RejectReason.DIVISION_BY_ZERO),
        ("text", lambda read: read.exists() + (2**63 - 1), RejectReason.INTEGER_OVERFLOW),
    ):
        transaction = Transaction().add("virginia/failures", "count", 1)
        amount = build(transaction.read("virginia/failures", item))
        result = client.execute(transaction.add(target, "sum", amount))
        assert isinstance(result, Rejected) and (result.reason, result.failed_operation) == (reason, 2)
    assert read_values(client, ("virginia/failures", "count"), (target, "sum")) == [None, None]


def test_second_exporter_is_invalid(client: Client) -> None:
    transaction = Transaction()
    total = transaction.read("virginia/a", "i") + transaction.read("tokyo/b", "i")
    result = client.execute(transaction.put("oregon/c", "i", total))
    assert isinstance(result, Invalid) and "only one partition" in result.message


def test_resend_returns_the_stored_outcome_and_another_formula_conflicts(client: Client) -> None:
    def multiply(factor: int) -> Transaction:
        transaction = Transaction()
        product = transaction.read("tokyo/product", "i").value_or(1) * factor
        return transaction.put("tokyo/product", "i", product)

    assert not client.execute(multiply(2), request_id="multiply").require_commit().is_duplicate
    assert client.execute(multiply(2), request_id="multiply").require_commit().is_duplicate
    assert isinstance(client.execute(multiply(3), request_id="multiply"), IdConflict)
    assert read_values(client, ("tokyo/product", "i")) == [2]


def test_daily_limit_holds_under_concurrent_payments(client: Client) -> None:
    payer = "virginia/limited"
    client.execute(Transaction().put("tokyo/shop", "balance", 0)).require_commit()
    client.execute(Transaction().put(payer, "balance", 1000).put(payer, "limit", 100)).require_commit()
    for day in ("2030-01-01", "2030-01-02"):
        payments = [RECIPES["pay_within_limit"](payer, "tokyo/shop", 15, day) for _ in range(10)]
        assert execute_all(client, payments) == {"committed": 6, RejectReason.ABOVE_MAX: 4}
    assert read_values(client, (payer, "balance"), ("tokyo/shop", "balance")) == [820, 180]


@pytest.mark.parametrize("site", ["virginia", "singapore"])
def test_hold_is_captured_once(client: Client, site: str) -> None:
    payer, payee = f"{site}/guest", f"virginia/hotel-for-{site}"
    client.execute(Transaction().put(payer, "balance", 100).put(payee, "balance", 0)).require_commit()
    client.execute(RECIPES["create_hold"](payer, "room", 80)).require_commit()
    assert execute_all(client, [RECIPES["capture_hold"](payer, "room", payee, 81)]) == {
        RejectReason.CHECK_FAILED: 1
    }
    captures = [RECIPES["capture_hold"](payer, "room", payee, amount) for amount in (50, 50, 50)]
    assert execute_all(client, captures) == {"committed": 1, RejectReason.MISSING_KEY: 2}
    client.execute(RECIPES["create_hold"](payer, "bar", 20)).require_commit()
    client.execute(RECIPES["capture_hold"](payer, "bar", payee)).require_commit()
    keys = ((payer, "balance"), (payee, "balance"), (payer, "hold/room"), (payer, "hold/bar"))
    assert read_values(client, *keys) == [30, 70, None, None]


def test_sweeps_conserve_money_among_concurrent_credits(client: Client) -> None:
    sweep = RECIPES["sweep_balance"]("tokyo/till", "virginia/treasury", 25)
    client.execute(sweep).require_commit()
    assert read_values(client, ("tokyo/till", "balance"), ("virginia/treasury", "balance")) == [None, None]
    client.execute(Transaction().put("virginia/treasury", "balance", 0)).require_commit()
    transactions = [Transaction().add("tokyo/till", "balance", 10)] * 40 + [sweep] * 8
    random.Random(1).shuffle(transactions)
    assert execute_all(client, transactions) == {"committed": 48}
    client.execute(sweep).require_commit()
    assert read_values(client, ("tokyo/till", "balance"), ("virginia/treasury", "balance")) == [25, 375]


def test_history_has_every_running_balance_in_order(client: Client) -> None:
    payers = [f"{site}/customer" for site in ("virginia", "oregon", "tokyo")]
    for payer in payers:
        client.execute(Transaction().put(payer, "balance", 100)).require_commit()
    client.execute(Transaction().put("frankfurt/cafe", "balance", 0)).require_commit()
    payments = [RECIPES["pay_with_running_balances"](payer, "frankfurt/cafe", 5) for payer in payers * 5]
    assert execute_all(client, payments) == {"committed": 15}
    for account, expected in (("frankfurt/cafe", range(5, 80, 5)), (payers[2], range(95, 70, -5))):
        scan = Transaction().scan(account, ScanRange.from_prefix("history/"))
        assert [row.value for row in client.execute(scan).require_commit().rows[0]] == list(expected)


def run_file(cluster: LocalCluster, path: Path, text: str, *flags: str, expected_status: int = 0) -> str:
    path.write_text(text)
    return cluster.run_command("execute", str(path), *flags, expected_status=expected_status)


def test_execute_prints_results_and_applies_an_id_once(cluster: LocalCluster, tmp_path: Path) -> None:
    text = r"""operations: [
        {kind: PUT partition: "tokyo/file" item: "a" bytes_value: "x\n\377"},
        {kind: GET partition: "tokyo/file" item: "b"},
        {kind: ADD partition: "tokyo/file" item: "b" amount_expression {add: [{exists: 1}, {constant: 5}]}},
        {kind: SCAN partition: "tokyo/file"}]"""
    results = '1\tabsent\n3\t"a"\t"x\\n\\xff"\n3\t"b"\t5\n'
    path = tmp_path / "transaction.txt"
    assert run_file(cluster, path, text, "--id", "file-1") == "committed\n" + results
    repeated = run_file(cluster, path, text + ' request_id: "file-1"')
    assert repeated == "committed (by an earlier request with this id)\n" + results


@pytest.mark.parametrize(
    "text, status, message",
    [
        ('operations {kind: CHECK_CONDITION partition: "p" condition {constant: 0}}', 2, "check failed"),
        ('operations {kind: CHECK_CONDITION partition: "p" condition {result_of: 0}}', 1, "an earlier get"),
        ('operations {kind: GET partition: "p"}\noperations {knd: GET}', 1, "line 2"),
        ('operations {kind: DELETE partition: "p"} discard_rejection: true', 1, "may set only"),
        ('operations {kind: DELETE partition: "p"} request_id: "other"', 1, "--id differs"),
        ("operations {guard " + "{add " * 1000, 1, "too deep"),
        ("", 1, "no operations"),
    ],
    ids=["rejected", "invalid", "syntax", "field", "id", "depth", "empty"],
)
def test_execute_reports_failures(
    cluster: LocalCluster, tmp_path: Path, text: str, status: int, message: str
) -> None:
    path = tmp_path / "transaction.txt"
    assert message in run_file(cluster, path, text, "--id", "failure", expected_status=status)


def test_execute_reports_an_unreadable_file(cluster: LocalCluster, tmp_path: Path) -> None:
    assert "No such file" in cluster.run_command("execute", str(tmp_path / "absent"), expected_status=1)
    assert "Is a directory" in cluster.run_command("execute", str(tmp_path), expected_status=1)
    assert "more than 48 MiB" in cluster.run_command("execute", "/dev/zero", expected_status=1)


def test_expired_hold_is_not_captured_and_its_resend_is_a_duplicate(client: Client) -> None:
    payer = "tokyo/expiring"

    def create_hold(item: str, duration_us: int) -> Committed[None]:
        hold = Transaction().put(payer, item, get_cluster_time() + duration_us).get(payer, item)
        return client.execute(hold, request_id=item).require_commit()

    def make_capture(item: str) -> Transaction:
        capture = Transaction()
        capture.check(payer, get_cluster_time() < capture.read(payer, item))
        return Transaction().add("oregon/expiring", "balance", 5).extend(capture)

    start_us = time.time_ns() // 1000
    hold = create_hold("short", 1)
    assert start_us < hold.values[1] <= int.from_bytes(hold.stamp[:8])
    resend = create_hold("short", 1)
    assert resend.is_duplicate and resend.values == hold.values
    assert client.execute(make_capture("short")).reason is RejectReason.CHECK_FAILED
    create_hold("long", 3600 * 10**6)
    client.execute(make_capture("long")).require_commit()
    assert read_values(client, ("oregon/expiring", "balance")) == [5]
