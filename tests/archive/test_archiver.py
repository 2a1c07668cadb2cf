"""`tideline archiver` with real local clusters."""

import subprocess
from contextlib import ExitStack

from archive_support import (
    CLUSTER_OPTIONS,
    PROGRAM,
    SITES,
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


def test_restores_the_snapshots_of_a_cluster_under_load_and_faults(tmp_path):
    url = tmp_path / "archive"
    snapshots = []
    with ExitStack() as stack:
        cluster = stack.enter_context(
            run_cluster(tmp_path, "--round-trip-scale", "0.5", "--memory", "512MiB")
        )
        client = stack.enter_context(connect_client(cluster))

        def start_archiver(site):
            options = [
                "--site",
                site,
                "--spool",
                tmp_path / site,
                "--log-interval=300ms",
                "--base-interval=4s",
            ]
            return stack.enter_context(
                run_process(PROGRAM, "archiver", "--dir", cluster.directory, "--to", url, *options)
            )

        def record_snapshot():
            send_payments(client, range(50 * len(snapshots), 50 * len(snapshots) + 50))
            snapshots.append(read_snapshot(client))
            wait_until(lambda: is_restorable(url, snapshots[-1][0]))

        archivers = {site: start_archiver(site) for site in SITES}
        wait_until(lambda: read_status(url)["restorable"])
        load_options = ["--dir", cluster.directory, "--accounts=5000", "--rate=1500", "--duration=600"]
        load = stack.enter_context(
            run_process(PROGRAM, "bench", "payments", *load_options, stdout=subprocess.DEVNULL)
        )
        wait_until(lambda: sum(path.stat().st_size for path in url.glob("log/*/*/*")) > 1_000_000)
        record_snapshot()

        archivers["oregon"].kill()
        cluster.run_command("cluster", "fault", "kill", "oregon", "--drop-in-flight")
        record_snapshot()
        cluster.run_command("cluster", "fault", "start", "oregon")
        archivers["oregon"] = start_archiver("oregon")
        cluster.run_command("status", "--wait", "120s")
        cluster.run_command("cluster", "fault", "isolate", "singapore")
        record_snapshot()
        cluster.run_command("cluster", "fault", "heal")
        assert load.poll() is None
        for archiver in archivers.values():
            archiver.terminate()
        assert [archiver.wait() for archiver in archivers.values()] == [0] * len(SITES)

    assert "bases compared with a replay: 0\n" not in run_tideline("archive", "verify", "--deep", url)
    assert len(read_status(url)["restorable"]) == 1
    assert not list(tmp_path.glob("*/tideline-spool/log/*/*/*"))
    for index, (token, rows) in enumerate(snapshots):
        with run_restored_cluster(
            tmp_path, url, "--at", token.hex(), shard_count=(10, 10, 6)[index]
        ) as cluster:
            with connect_client(cluster) as client:
                assert read_snapshot(client)[1] == rows
                duplicates = [result.is_duplicate for result in send_payments(client, range(150))]
                assert duplicates == [number < 50 * (index + 1) for number in range(150)]


def test_a_local_cluster_keeps_archiving_across_restarts(tmp_path):
    url = tmp_path / "archive"
    with run_cluster(tmp_path, "--archive", url, *CLUSTER_OPTIONS) as cluster:
        wait_until(lambda: read_status(url)["restorable"])
        error = cluster.run_command(
            "archiver", "--to", url, "--spool", cluster.directory / "spool/tokyo", expected_status=1
        )
        assert "in use by another archiver" in error
        cluster.run_command("cluster", "down")
        cluster.run_command("cluster", "up")
        cluster.run_command("put", "tokyo/a", "name", "Alice")
        cluster.run_command("cluster", "down")
    assert len(read_status(url)["restorable"]) == 1
    with run_restored_cluster(tmp_path, url) as cluster:
        assert "Alice" in cluster.run_command("get", "tokyo/a", "name")
