"""transact tells a repeat from another request that reuses the id."""

import asyncio
import itertools
from concurrent.futures import ThreadPoolExecutor

import pytest

from tideline import (
    AsyncClient,
    ClientOptions,
    Decline,
    IdConflict,
    IdScope,
    Rejected,
    ScanRange,
    Transaction,
    Unknown,
)


def pay_once(client, order, payee="tokyo/bob", amount=10):
    def run_body(transaction):
        transaction.prefetch("oregon/settings", "unused")
        if transaction.scan("singapore/payments", ScanRange.from_prefix(order, limit=5)):
            raise Decline("the order is paid")
        transaction.put("virginia/alice", order, (transaction.get("virginia/alice", order) or 0) - amount)
        transaction.add(payee, order, amount)
        transaction.put("singapore/payments", order, 1)

    return client.transact(run_body, request_id=order, id_partition="virginia/alice")


@pytest.mark.parametrize("change", [{"payee": "tokyo/carol"}, {"amount": 500}], ids=str)
def test_repeat_is_committed_and_other_payment_conflicts(client, change):
    order = str(change)
    first = pay_once(client, order).require_commit()
    assert (first.values, first.rows) == ({}, {})
    reuse = pay_once(client, order, **change)
    assert isinstance(reuse, IdConflict) and reuse.stored_result.stamp == first.stamp
    repeat = pay_once(client, order).require_commit()
    assert (repeat.stamp, repeat.is_duplicate, repeat.is_from_other_run) == (first.stamp, True, True)
    assert client.execute(Transaction().get("virginia/alice", order)).require_commit().values == {0: -10}


def test_repeat_with_concurrent_reads_is_committed(cluster, client):
    # The distant read starts first and ends last.
    accounts = ["singapore/far", "virginia/near"]

    async def double_balances(transaction):
        balances = await asyncio.gather(*(transaction.get(account, "balance") for account in accounts))
        for account, balance in zip(accounts, balances):
            transaction.put(account, "balance", 2 * balance)

    async def run_twice():
        async with AsyncClient(cluster.endpoints, ClientOptions(timeout=120)) as async_client:
            options = {"request_id": "double", "id_partition": accounts[1]}
            return [await async_client.transact(double_balances, **options) for _ in range(2)]

    client.execute(Transaction().put(accounts[0], "balance", 1).put(accounts[1], "balance", 5))
    assert [result.require_commit().is_from_other_run for result in asyncio.run(run_twice())] == [False, True]


def test_body_with_too_many_reads_to_record_commits(client):
    def read_many_keys(transaction):
        items = [str(index) for index in range(10_001)]
        for item in items:
            transaction.prefetch("virginia/wide", item)
        absent_count = sum(transaction.get("virginia/wide", item) is None for item in items)
        transaction.put("virginia/wide", "count", absent_count)

    client.transact(read_many_keys, request_id="wide", id_partition="virginia/wide").require_commit()


@pytest.mark.parametrize("repeat_step", [1, -1], ids=["same_start_order", "reversed_start_order"])
def test_repeat_does_not_depend_on_interleaving_of_tasks(cluster, client, repeat_step):
    order = f"interleaved{repeat_step}"
    accounts = [f"singapore/{order}", f"virginia/{order}"]

    async def charge_account(transaction, account, amount):
        fee = await transaction.get(account, "fee")
        rows = await transaction.scan(account, ScanRange.from_prefix("balance"))
        transaction.put(account, "balance", rows[0].value - fee - amount)
        transaction.add("oregon/fees", order, fee)
        transaction.put_stamped("oregon/fees", "entry", account)

    async def charge_accounts(step, amount):
        async def run_body(transaction):
            await asyncio.gather(*(charge_account(transaction, name, amount) for name in accounts[::step]))

        async with AsyncClient(cluster.endpoints, ClientOptions(timeout=120)) as async_client:
            return await async_client.transact(run_body, request_id=order, id_partition=accounts[1])

    for fee, account in enumerate(accounts, 1):
        client.execute(Transaction().put(account, "fee", fee).put(account, "balance", 100)).require_commit()
    first = asyncio.run(charge_accounts(1, 10)).require_commit()
    repeat = asyncio.run(charge_accounts(repeat_step, 10)).require_commit()
    assert (repeat.stamp, repeat.is_from_other_run) == (first.stamp, True)
    assert isinstance(asyncio.run(charge_accounts(repeat_step, 11)), IdConflict)
    reads = Transaction().get("oregon/fees", order).scan(accounts[1])
    stored = client.execute(reads).require_commit()
    assert (stored.values[0], stored.rows[1]) == (3, [(b"balance", 88), (b"fee", 2)])


def test_repeat_of_tasks_that_one_pool_thread_ran_is_committed(client):
    def double_values(items):
        def run_body(transaction):
            def double_value(item):
                transaction.put("virginia/pool", item, 2 * transaction.get("virginia/pool", item))

            with ThreadPoolExecutor(1) as pool:
                list(pool.map(double_value, items))

        return client.transact(run_body, request_id="pool", id_partition="virginia/pool").require_commit()

    client.execute(Transaction().put("virginia/pool", "a", 1).put("virginia/pool", "b", 5)).require_commit()
    assert [double_values(items).is_from_other_run for items in ("ab", "ba")] == [False, True]


@pytest.mark.parametrize("reverse", [False, True])
def test_scans_between_deletes_commit_and_repeat(client, reverse):
    queue, items = f"virginia/queue-{reverse}", [b"%03d" % index for index in range(150)]
    expected = sorted(items, reverse=reverse)

    def take_rows(transaction):
        taken_items = []
        for index in range(50):
            for row in transaction.scan(queue, ScanRange(limit=1 + index % 2, reverse=reverse)):
                transaction.delete(queue, row.item)
                taken_items.append(row.item)
        return taken_items

    rows = Transaction()
    for item in items:
        rows.put(queue, item, bytes(8000))
    client.execute(rows).require_commit()
    options = {"request_id": "take", "id_partition": queue}
    assert client.transact(take_rows, **options).require_commit().return_value == expected[:75]
    assert client.transact(take_rows, **options).require_commit().is_from_other_run


def test_other_order_of_writes_to_one_key_conflicts(cluster):
    async def put_values(values):
        async def run_body(transaction):
            await asyncio.gather(*(transaction.get("virginia/ordered", item) for item in "ab"))
            for value in values:
                transaction.put("virginia/ordered", "a", value)

        async with AsyncClient(cluster.endpoints, ClientOptions(timeout=120)) as async_client:
            return await async_client.transact(run_body, request_id="puts", id_partition="virginia/ordered")

    asyncio.run(put_values([1, 2])).require_commit()
    assert isinstance(asyncio.run(put_values([2, 1])), IdConflict)


@pytest.mark.parametrize("allow_resend", [True, False])
def test_rejected_write_is_stored_with_the_reported_reason(cluster, allow_resend):
    async def pay_order(client, order, payer, payee):
        async def run_body(transaction):
            await transaction.get(order, "state")
            transaction.add(payer, "absent", -10, min=0)
            transaction.add(payee, "absent", 10, must_exist=True)

        options = {"request_id": order, "id_partition": order, "allow_resend": allow_resend}
        reported = await client.transact(run_body, **options)
        if isinstance(reported, Rejected):
            assert (await client.look_up(order, order)).reason is reported.reason
        return reported

    async def pay_orders():
        sites = itertools.product(["virginia", "oregon", "frankfurt", "tokyo", "singapore"], repeat=3)
        cases = [[f"{site}/{allow_resend}-{index}" for site in case] for index, case in enumerate(sites)]
        async with AsyncClient(cluster.endpoints, ClientOptions(timeout=120)) as client:
            return await asyncio.gather(*(pay_order(client, *case) for case in cases))

    # Without allow_resend, an aborted send makes a call unknown.
    assert any(isinstance(result, Rejected) for result in asyncio.run(pay_orders()))


def test_stored_rejection_of_another_run_replaces_exception(client):
    def read_documents(transaction):
        transaction.scan("virginia/replaced")

    def decline_request(transaction):
        raise Decline("the balance has changed")

    for index in range(9):
        client.execute(Transaction().put("virginia/replaced", str(index), bytes(1 << 20))).require_commit()
    options = {"request_id": "replaced", "id_partition": "virginia/replaced"}
    first, repeat = (client.transact(body, **options) for body in (read_documents, decline_request))
    assert isinstance(repeat, Rejected) and (repeat.reason, repeat.is_from_other_run) == (first.reason, True)


def test_rejected_read_is_stored_with_the_reported_reason(client):
    def read_documents(transaction):
        for index in range(9):
            transaction.prefetch("tokyo/documents", str(index))
        transaction.get("tokyo/documents", "0")

    for index in range(9):
        client.execute(Transaction().put("tokyo/documents", str(index), bytes(1 << 20))).require_commit()
    reported = client.transact(read_documents, request_id="large", id_partition="tokyo/documents")
    stored = client.look_up("tokyo/documents", "large")
    assert reported.reason.name == stored.reason.name == "RESULT_TOO_LARGE"


def test_rejection_of_another_payer_is_a_conflict_also_for_the_repeat(client):
    alice, bob, card = "tokyo/rejected-alice", "virginia/rejected-bob", "oregon/rejected-card"

    def pay_alice(transaction):
        transaction.add(bob if transaction.get(bob, "balance") else card, "balance", -10)
        transaction.add(alice, "balance", 10)

    overdraft = Transaction().add(alice, "balance", -99, min=0)
    assert isinstance(client.execute(overdraft, request_id="7", id_partition=alice), Rejected)
    first = client.transact(pay_alice, request_id="7", id_partition=bob)
    client.execute(Transaction().add(bob, "balance", 50)).require_commit()
    repeat = client.transact(pay_alice, request_id="7", id_partition=bob)
    assert isinstance(first, IdConflict) and isinstance(repeat, IdConflict)
    assert first.stored_result.id_partition == repeat.stored_result.id_partition == alice.encode()
    assert client.execute(Transaction().get(alice, "balance")).require_commit().values == {0: None}


@pytest.mark.parametrize("failure", ["exception", "invalid_write", "rejected_write"])
def test_failed_retry_finds_the_commit_in_a_partition_of_its_body(client, failure):
    wallet, order = f"virginia/spent-{failure}", f"oregon/order-{failure}"

    def pay_again(transaction):
        if failure == "rejected_write":
            transaction.add(order, "absent", 1, must_exist=True)
            transaction.add(wallet, "balance", -10)
        elif transaction.get(wallet, "balance") < 0 and failure == "exception":
            raise Decline("the wallet is empty")
        else:
            transaction.put("", "balance", 1)

    payment = Transaction().add("tokyo/shop", failure, 10).add(wallet, "balance", -10)
    first = client.execute(payment, request_id=failure).require_commit()
    options = {"request_id": failure, "id_partition": order, "allow_resend": failure != "rejected_write"}
    while isinstance(retry := client.transact(pay_again, **options), Unknown):
        pass
    assert isinstance(retry, IdConflict) and retry.stored_result.stamp == first.stamp
    assert client.look_up(retry.stored_result.id_partition, failure).require_commit().stamp == first.stamp
    assert isinstance(client.look_up(order, failure), Unknown)


def test_exception_is_not_hidden_by_the_equal_id_of_a_payer_that_the_body_reads(client):
    alice, bob = "tokyo/raising-alice", "virginia/raising-bob"

    def decline_request(transaction):
        transaction.get(alice, "balance")
        raise Decline("the offer has ended")

    debit = Transaction().add(alice, "balance", -1)
    client.execute(debit, request_id="8", id_partition=alice, id_scope=IdScope.PARTITION).require_commit()
    for _ in range(2):
        with pytest.raises(Decline):
            client.transact(decline_request, request_id="8", id_partition=bob, id_scope=IdScope.PARTITION)
    assert isinstance(client.look_up(bob, "8"), Rejected)


def test_exception_excludes_a_delayed_send_without_id_partition(client):
    def decline_request(transaction):
        transaction.get("tokyo/delayed", "balance")
        raise Decline("no funds")

    with pytest.raises(Decline):
        client.transact(decline_request, request_id="delayed", id_partition="oregon/delayed")
    delayed = client.execute(Transaction().add("tokyo/delayed", "balance", -1), request_id="delayed")
    assert isinstance(delayed, IdConflict) and isinstance(delayed.stored_result, Rejected)


def test_conflict_with_the_largest_results_is_answered(client):
    reads = Transaction()
    for item in "abcdefgh":
        client.execute(Transaction().put("virginia/largest", item, bytes(1_000_000))).require_commit()
        reads.get("virginia/largest", item)
    first, retry = (
        client.execute(
            Transaction().extend(reads).add("tokyo/largest", "balance", amount),
            request_id="largest",
            id_partition="oregon/largest",
            timeout=30,
        )
        for amount in (1, 2)
    )
    assert isinstance(retry, IdConflict) and retry.stored_result.stamp == first.require_commit().stamp
