"""Backups and the feed of a cluster whose shards split and move."""

import json
import shutil
from concurrent.futures import ThreadPoolExecutor
from threading import Event

from archive_support import (
    CLUSTER_OPTIONS,
    PROGRAM,
    connect_client,
    is_restorable,
    read_snapshot,
    read_status,
    run_cluster,
    run_process,
    run_restored_cluster,
    run_tideline,
    send_payments,
    wait_until,
)

SHARD_COUNT = 5
BATCH_SIZE = 20


def split_shard(cluster, *arguments):
    cluster.run_command("split-shard", *arguments, "--timeout=120s")


def check_restore(directory, url, token, rows):
    with run_restored_cluster(directory, url, "--at", token.hex(), shard_count=SHARD_COUNT) as cluster:
        with connect_client(cluster) as client:
            assert read_snapshot(client)[1] == rows
            assert all(result.is_duplicate for result in send_payments(client, range(BATCH_SIZE)))


def test_splits_and_a_move_under_load_leave_no_gap_in_the_archive_or_the_feed(tmp_path):
    url = tmp_path / "archive"
    is_finished = Event()
    with run_cluster(tmp_path, "--archive", url, *CLUSTER_OPTIONS, shard_count=SHARD_COUNT) as cluster:
        with connect_client(cluster) as client, ThreadPoolExecutor() as pool:

            def send_until_finished():
                count = BATCH_SIZE
                while not is_finished.wait(0.05):
                    count += len(send_payments(client, range(count, count + BATCH_SIZE)))
                return count

            wait_until(lambda: read_status(url)["restorable"])
            cursor = read_snapshot(client)[0]
            send_payments(client, range(BATCH_SIZE))
            load = pool.submit(send_until_finished)
            try:
                snapshots = [read_snapshot(client)]
                split_shard(cluster, "0")
                split_shard(cluster, "5")
                split_shard(cluster, "--partition", "oregon/payee")
                snapshots.append(read_snapshot(client))
                cluster.run_command("move-replica", "7", "oregon-1", "singapore-1", "--timeout=120s")
                snapshots.append(read_snapshot(client))
            finally:
                is_finished.set()
            expected_ids = sorted(f"payment-{number}" for number in range(load.result()))
        output = cluster.run_command("feed", "--from", cursor.hex(), "--until=now", "--timeout=120")
        lines = [json.loads(line) for line in output.splitlines()]
        assert sorted(line["request_id"] for line in lines if "stamp" in line) == expected_ids
        wait_until(lambda: is_restorable(url, snapshots[-1][0]))
        wait_until(lambda: len(list(url.glob("base/*"))) == SHARD_COUNT + 3)

    run_tideline("archive", "verify", "--deep", url)
    assert len(read_status(url)["restorable"]) == 1
    check_restore(tmp_path, url, *snapshots[0])
    for child in range(SHARD_COUNT, SHARD_COUNT + 3):
        shutil.rmtree(url / f"base/{child:04}")
    check_restore(tmp_path, url, *snapshots[1])
    check_restore(tmp_path, url, *snapshots[2])

    next(url.glob("split/0007-*")).unlink()
    assert "for shard 7 is missing" in run_tideline("archive", "verify", url, expected_status=1)


def test_backups_before_and_after_a_split_agree_with_the_log(tmp_path):
    url = tmp_path / "archive"
    with run_cluster(tmp_path, *CLUSTER_OPTIONS, shard_count=SHARD_COUNT) as cluster:
        with connect_client(cluster) as client:
            for number in range(3):
                send_payments(client, range(number * BATCH_SIZE, (number + 1) * BATCH_SIZE))
                split_shard(cluster, str(number))
                cluster.run_command("backup", "--to", url)
            rows = read_snapshot(client)[1]
    assert "bases compared with a replay: 0\n" not in run_tideline("archive", "verify", "--deep", url)
    with run_restored_cluster(tmp_path, url, shard_count=SHARD_COUNT) as cluster:
        with connect_client(cluster) as client:
            assert read_snapshot(client)[1] == rows


def test_the_archiver_needs_no_certificate_of_a_removed_node_and_keeps_its_own_through_a_split(tmp_path):
    url = tmp_path / "archive"
    with run_cluster(tmp_path, *CLUSTER_OPTIONS, "--tls", shard_count=SHARD_COUNT) as cluster:
        cluster.run_command("cluster", "add-node", "tokyo")
        cluster.run_command("drain-node", "tokyo-1", "--timeout=120s")
        cluster.run_command("remove-node", "tokyo-1")
        (cluster.directory / "tls/node-tokyo-1.key").unlink()
        options = ["--dir", cluster.directory, "--site=tokyo", "--spool", tmp_path, "--log-interval=500ms"]
        with run_process(PROGRAM, "archiver", "--to", url, *options) as archiver:
            wait_until(lambda: archiver.poll() is not None or any(url.glob("base/*")))
            assert archiver.poll() is None
            (cluster.directory / "tls/node-tokyo-2.key").write_text("truncated")
            split_shard(cluster, "3")
            wait_until(lambda: archiver.poll() is not None or (url / "base/0005").exists())
            assert archiver.poll() is None
            # The feed starts at the time of the call, so it needs an archived log of the other shards too.
            cluster.run_command("backup", "--to", url)
            cluster.run_command("feed", "--from=now", "--until=now", "--timeout=120")
