"""The feed and the archiver, when the topology changes or the archive is incomplete."""

import subprocess
import tomllib

import pytest
from archive_support import (
    CLUSTER_OPTIONS,
    PROGRAM,
    connect_client,
    read_status,
    run_cluster,
    run_process,
    run_tideline,
    send_payments,
    wait_until,
)


def test_running_archivers_serve_the_feed_through_an_added_node(tmp_path):
    with run_cluster(tmp_path, "--archive", tmp_path / "archive", *CLUSTER_OPTIONS) as cluster:
        cluster.run_command("cluster", "add-node", "virginia")
        nodes = tomllib.loads((cluster.directory / "cluster.toml").read_text())["nodes"]
        address = next(node["client_address"] for node in nodes if node["name"] == "virginia-2")
        with connect_client(cluster) as client:
            send_payments(client, range(3))
        output = run_tideline("feed", "--endpoint", address, "--from=oldest", "--until=now", "--timeout=120")
        assert output.count('"stamp"') == 3


@pytest.mark.parametrize("unreadable_path", ["archive", "archive/log/0003"])
def test_feed_fails_at_its_timeout_if_the_archive_is_unreadable(tmp_path, unreadable_path):
    archive = tmp_path / "archive"
    with run_cluster(tmp_path, "--archive", archive, *CLUSTER_OPTIONS) as cluster:
        cursor = cluster.run_command("add", "virginia/ann", "balance", "1", "--print-token", "--timeout=120")
        with connect_client(cluster) as client:
            send_payments(client, [0])
        wait_until(lambda: read_status(archive)["restorable"])
        (tmp_path / unreadable_path).rename(tmp_path / "moved")
        (tmp_path / unreadable_path).touch()
        options = ["--dir", cluster.directory, "--from", cursor.strip(), "--until=now", "--timeout=3"]
        process = subprocess.run([PROGRAM, "feed", *options], capture_output=True, text=True, timeout=120)
        assert process.returncode != 0 and "unavailable" in process.stderr


def test_archiver_fails_if_it_stops_before_its_first_base(tmp_path):
    with run_cluster(tmp_path, *CLUSTER_OPTIONS) as cluster:
        options = ["--dir", cluster.directory, "--to", tmp_path / "archive", "--spool", tmp_path / "spool"]
        # A base follows the first upload of the log.
        command = [PROGRAM, "archiver", *options, "--log-interval=1h"]
        with run_process(*command, stderr=subprocess.PIPE, text=True) as archiver:
            assert any("event=archiving" in line for line in archiver.stderr)
            archiver.terminate()
            assert "nothing is restorable yet" in archiver.stderr.read()
            assert archiver.wait() == 1
