"""Interactive transactions of a caller with a narrow grant."""

import pytest
from local_cluster import run_cluster

from tideline import (
    Client,
    ClientOptions,
    Committed,
    Decline,
    IdConflict,
    Rejected,
    TlsOptions,
    Transaction,
    Unknown,
)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster"), "--tls", "--round-trip-scale", "0.2") as cluster:
        yield cluster


@pytest.fixture
def client(cluster):
    names = ("ca.crt", "client-client.crt", "client-client.key")
    paths = (str(cluster.directory / "tls" / name) for name in names)
    with Client(cluster.endpoints, ClientOptions(timeout=120, tls=TlsOptions(*paths))) as client:
        yield client


def pay_order(client, payer):
    def run_body(transaction):
        price = transaction.get("oregon/prices", "book") or 10
        if (transaction.get(payer, "balance") or 0) < price:
            raise Decline("insufficient funds")
        transaction.add(payer, "balance", -price)

    return client.transact(run_body, request_id=f"order of {payer}", id_partition=payer)


def deposit_money(client, payer):
    client.execute(Transaction().add(payer, "balance", 100)).require_commit()


def test_decline_needs_no_write_grant_for_what_the_body_read(cluster, client):
    cluster.set_grant(["virginia/", "oregon/"], ["virginia/"])
    with pytest.raises(Decline):
        pay_order(client, "virginia/ann")
    deposit_money(client, "virginia/ann")
    assert isinstance(pay_order(client, "virginia/ann"), Rejected)


@pytest.mark.parametrize("write_prefixes", [["virginia/"], ["virginia/", "oregon/"]])
def test_denied_read_leaves_the_request_id_open(cluster, client, write_prefixes):
    payer = f"virginia/ben-{len(write_prefixes)}"
    cluster.set_grant(["virginia/"], write_prefixes)
    deposit_money(client, payer)
    result = pay_order(client, payer)
    assert isinstance(result, Unknown) and result.message.startswith("not authorized")
    cluster.set_grant(["virginia/", "oregon/"], write_prefixes)
    assert isinstance(pay_order(client, payer), Committed)


def test_repeat_without_the_stored_reads_reports_the_commit_and_pays_once(cluster, client):
    cluster.set_grant(["virginia/", "oregon/"], ["virginia/"])
    deposit_money(client, "virginia/cat")
    pay_order(client, "virginia/cat").require_commit()
    # The commit has read the price, which the caller may no longer read.
    cluster.set_grant(["virginia/"], ["virginia/"])
    repeat = client.transact(
        lambda transaction: transaction.add("virginia/cat", "balance", -10),
        request_id="order of virginia/cat",
        id_partition="virginia/cat",
    )
    assert isinstance(repeat, IdConflict) and isinstance(repeat.stored_result, Committed)
    for stored_result in (repeat.stored_result, client.look_up("virginia/cat", "order of virginia/cat")):
        assert stored_result.has_expired_results
    assert client.execute(Transaction().get("virginia/cat", "balance")).require_commit().values[0] == 90


def test_repeat_under_a_narrow_grant_returns_the_commit(cluster, client):
    cluster.set_grant(["virginia/", "oregon/"], ["virginia/"])
    deposit_money(client, "virginia/dan")
    pay_order(client, "virginia/dan").require_commit()
    assert isinstance(pay_order(client, "virginia/dan"), Committed)
    assert client.execute(Transaction().get("virginia/dan", "balance")).require_commit().values[0] == 90
