"""A request id of the caller's takes effect once, however the retry differs from the first call."""

import itertools
import multiprocessing
import os
import random
import signal
import threading
from collections.abc import Callable

import pytest
from local_cluster import LocalCluster

from tideline import (
    Client,
    ClientOptions,
    Committed,
    Decline,
    IdConflict,
    IdScope,
    InteractiveTransaction,
    Rejected,
    RejectReason,
    Transaction,
    Unknown,
)

Body = Callable[[InteractiveTransaction], object]
PROCESSES = multiprocessing.get_context("spawn")
PAYEES = ("tokyo/payee", "oregon/payee", "frankfurt/payee")


def read_integer(client: Client, partition: str, item: str) -> int:
    value = client.execute(Transaction().get(partition, item)).require_commit().values[0] or 0
    assert isinstance(value, int)
    return value


def count_payments(client: Client, order: str) -> int:
    return sum(read_integer(client, payee, order) for payee in PAYEES)


def pay_order(transaction: InteractiveTransaction, order: str) -> int:
    """Each change of the order's route makes the body write another partition."""
    route = transaction.get("singapore/routes", order) or 0
    assert isinstance(route, int)
    transaction.add(PAYEES[route % len(PAYEES)], order, 1)
    return route


def change_route(client: Client, order: str) -> None:
    client.execute(Transaction().add("singapore/routes", order, 1)).require_commit()


def kill_process(*arguments: object) -> None:
    os.kill(os.getpid(), signal.SIGKILL)


def run_crashing_caller(endpoints: list[str], order: str, crash_point: str) -> None:
    """The first two attempts conflict."""
    attempt_count = 0

    def run_attempt(transaction: InteractiveTransaction) -> None:
        nonlocal attempt_count
        attempt_count += 1
        pay_order(transaction, order)
        if attempt_count <= 2:
            change_route(client, order)
        elif crash_point == "between attempts":
            kill_process()

    with Client(endpoints, ClientOptions(timeout=120)) as client:
        on_provisional = kill_process if crash_point == "before confirmation" else None
        client.transact(
            run_attempt, request_id=order, id_partition="virginia/orders", on_provisional=on_provisional
        ).require_commit()
        kill_process()


def run_racing_caller(endpoint: str, orders: list[str], seed: int, crashes: bool) -> None:
    generator = random.Random(seed)

    def run_attempt(transaction: InteractiveTransaction) -> None:
        pay_order(transaction, order)
        if generator.random() < 0.5:
            change_route(client, order)
        if crashes and generator.random() < 0.2:
            threading.Timer(generator.uniform(0, 0.3), kill_process).start()

    with Client(endpoint, ClientOptions(timeout=120)) as client:
        for order in orders:
            client.transact(run_attempt, request_id=order, id_partition="virginia/orders").require_commit()


def test_changed_retry_conflicts_and_reports_stored_result(client: Client) -> None:
    debit = Transaction().add("virginia/payer", "balance", -10)
    credit = Transaction().add("tokyo/shop", "balance", 10)
    first = client.execute(Transaction().extend(debit).extend(credit), request_id="changed").require_commit()
    for retry in (
        Transaction().extend(credit).extend(debit),
        Transaction().check_absent("frankfurt/sanctions", "payer").extend(debit).extend(credit),
    ):
        result = client.execute(retry, request_id="changed")
        assert isinstance(result, IdConflict) and isinstance(result.stored_result, Committed)
        assert result.stored_result.stamp == first.stamp
    assert read_integer(client, "virginia/payer", "balance") == -10


def test_id_partition_covers_retry_that_debits_another_partition(client: Client) -> None:
    first, retry = (
        client.execute(Transaction().add(card, "balance", -10), request_id="card", id_partition="oregon/cart")
        for card in ("virginia/card", "tokyo/card")
    )
    assert isinstance(first, Committed) and isinstance(retry, IdConflict)
    assert client.look_up(first.id_partition, "card").require_commit().stamp == first.stamp
    assert read_integer(client, "tokyo/card", "balance") == 0


@pytest.mark.parametrize("crash_point", ["between attempts", "before confirmation", "after confirmation"])
def test_interactive_rerun_after_crash_pays_once(
    cluster: LocalCluster, client: Client, crash_point: str
) -> None:
    order = crash_point
    process = PROCESSES.Process(target=run_crashing_caller, args=(cluster.endpoints, order, crash_point))
    process.start()
    process.join()
    assert process.exitcode == -signal.SIGKILL
    change_route(client, order)
    result = client.transact(
        lambda transaction: pay_order(transaction, order), request_id=order, id_partition="virginia/orders"
    ).require_commit()
    assert count_payments(client, order) == 1
    assert client.look_up("virginia/orders", order).require_commit().stamp == result.stamp
    if crash_point == "between attempts":
        assert (result.is_duplicate, result.return_value) == (False, 3)
    if crash_point == "after confirmation":
        assert result.is_duplicate and result.is_from_other_run
        with pytest.raises(AttributeError, match="another run"):
            result.return_value


def test_racing_and_crashing_interactive_callers_pay_once(cluster: LocalCluster, client: Client) -> None:
    orders = [f"race {index}" for index in range(8)]
    processes = [
        PROCESSES.Process(target=run_racing_caller, args=(endpoint, orders, index, index >= 2))
        for index, endpoint in enumerate(cluster.endpoints)
    ]
    for process in processes:
        process.start()
    for process in processes:
        process.join()
    assert [process.exitcode for process in processes[:2]] == [0, 0]
    assert {process.exitcode for process in processes[2:]} <= {0, -signal.SIGKILL}
    assert [count_payments(client, order) for order in orders] == [1] * len(orders)


def overdraw_account(transaction: InteractiveTransaction) -> None:
    transaction.get("oregon/settings", "limit")
    transaction.put("oregon/settings", "seen", 1)
    transaction.add("tokyo/empty", "balance", -1, min=0)


def decline_request(transaction: InteractiveTransaction) -> None:
    raise Decline(transaction.get("oregon/settings", "limit"))


@pytest.mark.parametrize(
    "rerun_body",
    [
        overdraw_account,
        decline_request,
        lambda transaction: None,
        lambda transaction: transaction.get("oregon/settings", "limit"),
        lambda transaction: transaction.put("", "invalid partition", 1),
        lambda transaction: transaction.get("", "invalid partition"),
    ],
)
def test_other_body_conflicts_with_commit_whatever_it_does(client: Client, rerun_body: Body) -> None:
    order = "committed by execute"
    payment = Transaction().add(PAYEES[0], order, 1)
    first = client.execute(payment, request_id=order, id_partition="virginia/orders").require_commit()
    result = client.transact(rerun_body, request_id=order, id_partition="virginia/orders")
    assert isinstance(result, IdConflict) and isinstance(result.stored_result, Committed)
    assert result.stored_result.stamp == first.stamp


def test_interactive_rejection_and_decline_are_permanent(client: Client) -> None:
    for is_duplicate in (False, True):
        result = client.transact(overdraw_account, request_id="overdrawn", id_partition="virginia/orders")
        assert isinstance(result, Rejected)
        assert (result.failed_operation, result.is_duplicate) == (1, is_duplicate)
    with pytest.raises(Decline):
        client.transact(decline_request, request_id="raised", id_partition="virginia/orders")
    for order, reason in (("overdrawn", RejectReason.BELOW_MIN), ("raised", RejectReason.CHECK_FAILED)):
        rerun = client.transact(
            lambda transaction: pay_order(transaction, order),
            request_id=order,
            id_partition="virginia/orders",
        )
        assert isinstance(rerun, Rejected) and (rerun.reason, rerun.is_from_other_run) == (reason, True)
        assert isinstance(client.look_up("virginia/orders", order), Rejected)
        assert count_payments(client, order) == 0


def test_retry_that_names_another_wallet_as_id_partition_is_a_conflict(client: Client) -> None:
    shop, wallet, card = "tokyo/changed-shop", "virginia/changed-wallet", "oregon/changed-card"
    payment = Transaction().add(shop, "balance", 10).add(wallet, "balance", -10)
    client.execute(payment, request_id="changed", id_partition=wallet).require_commit()
    retry = Transaction().add(card, "balance", -10).add(shop, "balance", 10)
    assert isinstance(client.execute(retry, request_id="changed", id_partition=card), IdConflict)
    assert client.execute(Transaction().get(shop, "balance")).require_commit().values == {0: 10}


def test_interactive_ids_of_different_id_partitions_are_independent(client: Client) -> None:
    for id_partition in ("virginia/first", "tokyo/second"):
        client.transact(
            lambda transaction: pay_order(transaction, "shared"),
            request_id="1",
            id_partition=id_partition,
            id_scope=IdScope.PARTITION,
        ).require_commit()
        assert client.execute(Transaction().scan(id_partition)).require_commit().rows[0] == []
    assert count_payments(client, "shared") == 2


@pytest.mark.parametrize(
    "error",
    [
        RuntimeError("no exchange rate: HTTP status 503"),
        ConnectionResetError("no exchange rate"),
        ExceptionGroup("no exchange rate", [LookupError(), TimeoutError()]),
    ],
)
def test_exception_other_than_decline_leaves_the_id_free(client, error):
    payer = f"virginia/{type(error).__name__}"
    run_numbers = itertools.count()

    def pay_order(transaction):
        balance = transaction.get(payer, "balance") or 0
        # The first call fails, and so does the replay of the third.
        if next(run_numbers) in (0, 3):
            raise error
        transaction.put(payer, "balance", balance - 10)

    results = [client.transact(pay_order, request_id="order", id_partition=payer) for _ in range(4)]
    assert [isinstance(result, Unknown) for result in results] == [True, False, True, False]
    assert "no exchange rate" in results[0].message
    assert results[0].exception is results[2].exception is error
    assert results[1].require_commit().stamp == results[3].require_commit().stamp


def test_repeat_that_raises_on_the_effects_of_its_commit_is_committed(client):
    payer = "virginia/captured"
    client.execute(Transaction().put(payer, "hold", 5)).require_commit()

    def capture_hold(transaction):
        # This raises TypeError once the hold is absent.
        transaction.add(payer, "spent", transaction.get(payer, "hold"))
        transaction.delete(payer, "hold")

    first, repeat = [client.transact(capture_hold, request_id="order", id_partition=payer) for _ in range(2)]
    assert first.require_commit().stamp == repeat.require_commit().stamp


def test_decline_rejects_the_id_in_a_group_with_another_exception(client):
    def decline_order(transaction):
        raise ExceptionGroup("tasks failed", [ConnectionResetError(), Decline("no funds")])

    with pytest.raises(ExceptionGroup):
        client.transact(decline_order, request_id="order", id_partition="virginia/mixed_group")
    assert isinstance(client.look_up("virginia/mixed_group", "order"), Rejected)
