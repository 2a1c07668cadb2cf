"""Backups, deep verification and restores of a cluster whose data expires."""

import os
from datetime import UTC, datetime, timedelta

import pytest
from archive_support import (
    CLUSTER_OPTIONS,
    connect_client,
    is_restorable,
    make_payment,
    read_snapshot,
    read_status,
    run_cluster,
    run_restored_cluster,
    run_tideline,
    wait_until,
)

from tideline import Expired, Transaction


def make_recorded_payment(number):
    return make_payment(number).put_stamped("tokyo/ledger", "history/", number)


@pytest.fixture(scope="module")
def history(tmp_path_factory):
    """Return an archive, its last rows, and the options of an expired and of a retained payment."""
    directory = tmp_path_factory.mktemp("history")
    url = directory / "archive"
    expired = {"request_id": "expired", "request_time": datetime.now(UTC)}
    retained = {"request_id": "retained", "request_time": datetime.now(UTC) + timedelta(days=1)}
    with run_cluster(directory, *CLUSTER_OPTIONS) as cluster, connect_client(cluster) as client:
        client.execute(make_recorded_payment(1), **expired).require_commit()
        client.execute(make_payment(2), **retained).require_commit()
        cluster.run_command("backup", "--to", url)
        cluster.run_command(
            "retention", "set", "--request-ids", "1s", "--history", "history/=1s", "--confirm"
        )
        wait_until(lambda: isinstance(client.execute(make_recorded_payment(1), **expired), Expired))
        wait_until(lambda: all(row.partition != b"tokyo/ledger" for row in read_snapshot(client)[1]))
        cluster.run_command("retention", "set", "--history", "history/=forever", "--confirm")
        client.execute(
            make_recorded_payment(3), request_id="later", request_time=retained["request_time"]
        ).require_commit()
        rows = read_snapshot(client)[1]
        cluster.run_command("backup", "--to", url)
    return url, rows, expired, retained


def test_deep_verification_accepts_rows_that_expired_between_two_bases(history):
    run_tideline("archive", "verify", history[0], "--deep")


@pytest.mark.parametrize("shard_count", [10, 15])
def test_restore_keeps_the_horizons_and_pauses_the_retention(history, tmp_path, shard_count):
    url, rows, expired, retained = history
    with run_restored_cluster(tmp_path, url, shard_count=shard_count) as cluster:
        with connect_client(cluster) as client:
            assert isinstance(client.execute(make_recorded_payment(1), **expired), Expired)
            assert client.execute(make_payment(2), **retained).require_commit().is_duplicate
            assert read_snapshot(client)[1] == rows
        assert cluster.run_command("retention", "show").startswith("request-ids: forever, expired before")
        cluster.run_command("compare-replicas")


def has_bytes(directory, expected_bytes):
    try:
        return any(expected_bytes in path.read_bytes() for path in directory.rglob("*.sst"))
    except FileNotFoundError:
        return has_bytes(directory, expected_bytes)


def test_restore_from_a_base_that_precedes_an_erasure_purges_the_value_again(tmp_path):
    url = tmp_path / "archive"
    card = os.urandom(32)
    transaction = Transaction().put("tokyo/alice", "card", card)
    for number in range(2000):
        transaction.put(f"tokyo/other-{number}", "card", os.urandom(200))
    with run_cluster(tmp_path, *CLUSTER_OPTIONS) as cluster, connect_client(cluster) as client:
        cluster.run_command("retention", "set", "--results", "3s", "--confirm")
        client.execute(transaction).require_commit()
        cluster.run_command("cluster", "up", "--archive", url)
        wait_until(lambda: read_status(url)["restorable"])
        assert has_bytes(cluster.directory, card[4:20])
        cluster.run_command("erase", "tokyo/alice", "--wait")
        token, rows = read_snapshot(client)
        wait_until(lambda: is_restorable(url, token))
    with run_restored_cluster(tmp_path, url) as cluster, connect_client(cluster) as client:
        wait_until(lambda: not has_bytes(cluster.directory, card[4:20]))
        assert read_snapshot(client)[1] == rows
