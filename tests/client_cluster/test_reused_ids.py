"""transact tells a repeat from another request that reuses the id."""

import asyncio

import pytest

from tideline import AsyncClient, ClientOptions, IdConflict, ScanRange, Transaction


def pay_once(client, order, payee="tokyo/bob", amount=10):
    def run_body(transaction):
        transaction.prefetch("oregon/settings", "unused")
        if transaction.scan("singapore/payments", ScanRange.from_prefix(order, limit=5)):
            raise ArithmeticError("the order is paid")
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
