"""Retention, range deletes and erasure against real clusters."""

import json
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pytest
from local_cluster import BUILD_DIRECTORY, run_cluster

from tideline import Client, ClientOptions, Expired, Invalid, RejectReason, Transaction, Unknown

OPTIONS = ("--round-trip-scale", "0.1", "--memory", "512MiB")


@pytest.fixture
def new_cluster(tmp_path):
    with run_cluster(tmp_path, *OPTIONS) as cluster:
        with Client(cluster.endpoints, ClientOptions(timeout=120)) as client:
            yield cluster, client


def wait_until(condition):
    deadline = time.monotonic() + 120
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.1)


def list_items(client, partition):
    return [row.item for row in client.execute(Transaction().scan(partition)).require_commit().rows[0]]


def find_files_with(directory, value):
    paths = []
    # Unlike rglob, os.walk skips a directory that vanishes.
    for path in (Path(parent, name) for parent, _, names in os.walk(directory) for name in names):
        try:
            if path.is_file() and value in path.read_bytes():
                paths.append(path)
        except FileNotFoundError:
            continue
    return paths


def test_retention_of_ids_is_refused_while_writes_lack_a_time(cluster):
    cluster.run_command("put", "ann", "name", "Ann", "--id", "order-1")
    output = cluster.run_command("retention", "set", "--request-ids", "30d", "--confirm", expected_status=1)
    assert "a write without a request time arrived" in output
    assert cluster.run_command("retention", "show").startswith("request-ids: forever\nresults: forever\n")


def test_later_outer_prefix_cannot_shorten_a_stored_retention(new_cluster):
    cluster, _ = new_cluster
    cluster.run_command("retention", "set", "--history", "outer/ledger/=3650d", "--confirm")
    output = cluster.run_command("retention", "set", "--history", "outer/=2s", "--confirm", expected_status=1)
    assert "cannot outlast" in output


@pytest.mark.parametrize(
    "arguments, message",
    [
        (["retention", "set", "--history", "log/=400d"], "add --confirm"),
        (["retention", "set", "--results", "30", "--confirm"], "expected forever, or from 1s"),
        (["retention", "set", "--history", "log/=12M", "--confirm"], "M could mean minutes or months"),
        (["retention", "set", "--current-time", "today", "--confirm"], "a time with its zone"),
        (["retention", "set", "--current-time", "2099-01-01T00:00:00Z", "--confirm"], "is ahead of"),
        (["retention", "set", "--history", "=1d", "--confirm"], "expected PREFIX=DURATION"),
        (["retention", "set", "--history", "a=1d", "--history", "ab=2d", "--confirm"], "cannot outlast"),
        (["retention", "set", "--confirm"], "pass at least one of"),
        (["erase", "kept"], "tideline retention set --results"),
        (["delete-range", "kept", "a"], "pass START and END"),
        (["delete-range", "kept", "z", "a"], "must be after START"),
        (["delete-range", "kept", "--prefix", ""], "pass START and END"),
    ],
)
def test_refused_command_changes_nothing(cluster, client, arguments, message):
    client.execute(Transaction().put("kept", "name", "x")).require_commit()
    assert message in cluster.run_command(*arguments, expected_status=1)
    status = json.loads(cluster.run_command("retention", "show", "--json"))
    assert [entry["duration_us"] for entry in status["retentions"]] == [0, 0]
    assert list_items(client, "kept") == [b"name"]


def test_delete_range_removes_exactly_its_rows_whatever_their_number_and_size(cluster, client):
    for start in range(0, 24_000, 8000):
        transaction = Transaction()
        for index in range(start, start + 8000):
            transaction.put("range", f"m/{index:05}", index)
        client.execute(transaction).require_commit()
    for index in range(10):
        client.execute(Transaction().put("range", f"large/{index}", bytes(2**20))).require_commit()
    assert cluster.run_command("delete-range", "range", "--prefix", "large/") == "deleted 10 rows\n"
    assert cluster.run_command("delete-range", "range", "m/00001", "m/23999") == "deleted 23998 rows\n"
    assert list_items(client, "range") == [b"m/00000", b"m/23999"]
    assert cluster.run_command("delete-range", "range", "", "m/1") == "deleted 1 rows\n"


def test_late_retry_is_expired_and_pays_nothing(new_cluster):
    cluster, client = new_cluster
    payment = (
        Transaction().add("ann", "balance", -5).add("bob", "balance", 5).put_stamped("ann", "history/", 5)
    )
    order = {"request_id": "order-1", "request_time": datetime.now(UTC)}
    client.execute(payment, **order).require_commit()
    generated_id = client.execute(payment).require_commit().request_id
    cluster.run_command("retention", "set", "--request-ids", "2s", "--history", "history/=2s", "--confirm")
    wait_until(lambda: isinstance(client.execute(payment, request_id=generated_id), Expired))
    assert isinstance(client.execute(payment, **order), Expired)
    result = client.transact(lambda attempt: attempt.add("bob", "balance", 5), id_partition="ann", **order)
    assert isinstance(result, Expired)
    assert isinstance(client.look_up("ann", "order-1"), Unknown)
    assert isinstance(client.execute(payment, request_time=datetime(1970, 1, 21, tzinfo=UTC)), Invalid)
    wait_until(lambda: list_items(client, "ann") == [b"balance"])

    add = ("add", "bob", "balance", "1", "--id", "order-2")
    assert "expired: " in cluster.run_command(*add, expected_status=1)
    cluster.run_command(*add, "--request-time", (datetime.now(UTC) + timedelta(hours=1)).isoformat())
    assert cluster.run_command("get", "bob", "balance") == "11\n"
    assert "10 of 10 shards have equal replicas" in cluster.run_command("compare-replicas")
    # The cluster's own writes must not expire either.
    assert "tokyo-2 serves" in cluster.run_command("cluster", "add-node", "tokyo")


def test_plain_item_that_ends_like_a_stamp_survives_retention_export_and_import(new_cluster, tmp_path):
    cluster, client = new_cluster
    suffix = (time.time_ns() // 1000).to_bytes(8, "big") + bytes(8)
    client.execute(
        Transaction().put("ann", b"due/" + suffix, 1).put_stamped("ann", "history/", 2)
    ).require_commit()
    export = tmp_path / "export.jsonl"
    export.write_text(cluster.run_command("export"))
    rows = list(map(json.loads, export.read_text().splitlines()[1:-1]))
    assert [row.pop("history", False) for row in rows] == [False, True]

    cluster.run_command("retention", "set", "--history", "history/=1s", "--confirm")
    output = cluster.run_command("retention", "set", "--history", "due/=1s", "--confirm", expected_status=1)
    assert 'start with "due/\\x00"' in output
    result = client.execute(Transaction().put("ann", b"history/" + suffix, 3))
    assert result.reason is RejectReason.RESERVED_ITEM
    result = client.transact(lambda attempt: attempt.add("ann", b"history/" + suffix, 3))
    assert result.reason is RejectReason.RESERVED_ITEM

    cluster.run_command("import", export, "--add-prefix", "marked/")
    unmarked_export = tmp_path / "unmarked.jsonl"
    unmarked_export.write_text("\n".join(map(json.dumps, rows)))
    arguments = ("import", unmarked_export, "--add-prefix", "unmarked/")
    assert "pass --history PREFIX" in cluster.run_command(*arguments, expected_status=2)
    cluster.run_command(*arguments, "--history", "history/", "--progress", tmp_path / "second.progress")
    partitions = ("ann", "marked/ann", "unmarked/ann")
    wait_until(lambda: all(list_items(client, partition) == [b"due/" + suffix] for partition in partitions))

    cluster.run_command("retention", "set", "--history", "due/=1s", "--include-plain-items", "--confirm")
    wait_until(lambda: list_items(client, "ann") == [])


def test_erase_refuses_a_misspelt_name_and_a_balance_unless_it_is_confirmed(new_cluster):
    cluster, client = new_cluster
    cluster.run_command("retention", "set", "--results", "1h", "--confirm")
    # The balance is beyond the first page.
    for start in (0, 6000):
        transaction = Transaction()
        for index in range(start, start + 6000):
            transaction.put("ann", f"address/{index}", "x")
        client.execute(transaction).require_commit()
    client.execute(Transaction().add("ann", "balance", 5).put_stamped("ann", "history/", 5)).require_commit()
    assert "has no rows" in cluster.run_command("erase", "an", expected_status=1)
    assert "may be money; 0 rows were deleted" in cluster.run_command("erase", "ann", expected_status=1)
    assert "last erasure" not in cluster.run_command("retention", "show")

    client.execute(Transaction().add("ann", "balance", -5).add("bob", "balance", 5)).require_commit()
    assert cluster.run_command("erase", "ann").startswith("deleted 12002 rows\n")
    assert cluster.run_command("erase", "bob", "--confirm").startswith("deleted 1 rows\n")
    assert "is recorded" in cluster.run_command("erase", "bob", "--confirm")


def test_erase_refuses_a_plain_integer_that_ends_like_a_stamp(new_cluster):
    cluster, client = new_cluster
    cluster.run_command("retention", "set", "--results", "1h", "--confirm")
    hold_item = b"holds/" + (time.time_ns() // 1000).to_bytes(8, "big") + bytes(8)
    transaction = Transaction().put("ann", hold_item, 500).put_stamped("ann", "history/", 1)
    client.execute(transaction).require_commit()
    cluster.run_command("purge")
    output = cluster.run_command("erase", "ann", expected_status=1)
    assert "integer 500, which may be money; 0 rows were deleted" in output

    client.execute(Transaction().put("ann", hold_item, 0)).require_commit()
    assert cluster.run_command("erase", "ann").startswith("deleted 2 rows\n")


def test_erase_without_the_grant_for_all_partitions_deletes_nothing(tmp_path):
    with run_cluster(tmp_path, "--tls", *OPTIONS) as cluster:
        cluster.run_command("retention", "set", "--results", "1h", "--confirm")
        cluster.run_command("put", "tokyo/ann", "name", "Ann")
        cluster.run_command("cluster", "down")
        with open(cluster.directory / "cluster.toml", "a") as config_file:
            for name in ("admin", "client"):
                config_file.write(f'[[clients]]\nname = "{name}"\nread = ["tokyo/"]\nwrite = ["tokyo/"]\n')
        cluster.run_command("cluster", "up")
        assert "no grant to write all" in cluster.run_command("erase", "tokyo/ann", expected_status=1)
        assert "Ann" in cluster.run_command("get", "tokyo/ann", "name")


def test_overlapping_commands_change_the_retention_or_fail(new_cluster):
    cluster, _ = new_cluster

    def set_history(prefix):
        command = [BUILD_DIRECTORY / "tideline", "retention", "set", "--history", f"{prefix}=1d", "--confirm"]
        return subprocess.run([*command, "--dir", cluster.directory], capture_output=True, text=True)

    prefixes = [f"log-{index}/" for index in range(24)]
    with ThreadPoolExecutor(6) as executor:
        processes = list(executor.map(set_history, prefixes))
    retentions = json.loads(cluster.run_command("retention", "show", "--json"))["retentions"]
    set_prefixes = {entry["prefix"] for entry in retentions if entry["duration_us"] != 0}
    assert set_prefixes
    for prefix, process in zip(prefixes, processes):
        assert process.returncode != 0 or prefix in set_prefixes
        assert "nothing was changed" not in process.stderr or prefix not in set_prefixes


def test_erased_values_leave_results_and_files_and_a_resend_pays_nothing(new_cluster):
    cluster, client = new_cluster
    secret = os.urandom(32).hex().encode()
    client.execute(
        Transaction().put("ann", "address", secret).put_stamped("ann", "history/", secret)
    ).require_commit()
    # The shop's partition stores this request, and with it the customer's address.
    payment = Transaction().add("tokyo/shop", "balance", 5).get("ann", "address")
    assert client.execute(payment, request_id="order-1").require_commit().values[1] == secret
    # A comparison writes the rows to tables.
    cluster.run_command("compare-replicas")
    assert {path.suffix == ".sst" for path in find_files_with(cluster.directory, secret)} == {False, True}

    cluster.run_command("retention", "set", "--results", "1s", "--confirm")
    output = cluster.run_command("erase", "ann", "--wait")
    assert output.startswith("deleted 2 rows\n") and output.endswith("the erasure is complete\n")
    assert find_files_with(cluster.directory, secret) == []
    resend = client.execute(payment, request_id="order-1").require_commit()
    assert (resend.is_duplicate, resend.has_expired_results, resend.values) == (True, True, {})
    assert cluster.run_command("get", "tokyo/shop", "balance") == "5\n"
    assert list_items(client, "ann") == []
    assert ", complete\n" in cluster.run_command("retention", "show")
