"""The feed and the archiver, when the topology changes or the archive is incomplete."""

import subprocess
import time
import tomllib

import grpc
import pytest
from archive_support import (
    CLUSTER_OPTIONS,
    PROGRAM,
    SITES,
    connect_client,
    read_status,
    run_cluster,
    run_process,
    run_tideline,
    send_payments,
    wait_until,
)

from tideline.v1 import feed_pb2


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
        # Every replica then has a checkpoint after the cursor, so only the archive has an earlier state.
        cluster.run_command("purge", "--timeout=120s")
        (tmp_path / unreadable_path).rename(tmp_path / "moved")
        (tmp_path / unreadable_path).touch()
        options = ["--dir", cluster.directory, "--from", cursor.strip(), "--until=now", "--timeout=3"]
        process = subprocess.run([PROGRAM, "feed", *options], capture_output=True, text=True, timeout=120)
        assert process.returncode != 0 and "unavailable" in process.stderr


def test_feed_starts_at_a_recent_cursor_while_the_archive_is_unreachable(tmp_path):
    archive = tmp_path / "archive"
    with run_cluster(tmp_path, "--archive", archive, *CLUSTER_OPTIONS, shard_count=5) as cluster:
        wait_until(lambda: read_status(archive)["restorable"])
        archive.rename(tmp_path / "volume")
        cursor = cluster.run_command("add", "virginia/ann", "balance", "1", "--print-token", "--timeout=120")
        with connect_client(cluster) as client:
            send_payments(client, range(5))
        output = cluster.run_command("feed", "--from", cursor.strip(), "--until=now", "--timeout=30")
        assert output.count('"stamp"') == 5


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


def test_cluster_with_a_client_proxy_has_a_feed(tmp_path):
    options = ["--archive", tmp_path / "archive", "--proxy-clients", *CLUSTER_OPTIONS]
    with run_cluster(tmp_path, *options) as cluster:
        cluster.run_command("add", "virginia/ann", "balance", "1", "--id=deposit-1", "--timeout=120")
        assert "deposit-1" in cluster.run_command("feed", "--from=oldest", "--until=now", "--timeout=120")


def read_batches(address, request):
    with grpc.insecure_channel(address) as channel:
        serializers = feed_pb2.FeedRequest.SerializeToString, feed_pb2.FeedBatch.FromString
        yield from channel.unary_stream("/tideline.v1.Feed/ReadFeed", *serializers)(request, timeout=120)


def wait_for_directory(address):
    """Return the node's list of archivers, once an archiver has announced itself."""
    deadline = time.monotonic() + 120
    while True:
        try:
            return next(read_batches(address, feed_pb2.FeedRequest()))
        except grpc.RpcError as error:
            assert error.code() == grpc.StatusCode.UNAVAILABLE and time.monotonic() < deadline
            time.sleep(0.1)


def test_archiver_that_reaches_only_its_own_copies_ends_its_streams(tmp_path):
    options = ["--archive", tmp_path / "archive", "--leader-site=virginia", *CLUSTER_OPTIONS]
    with run_cluster(tmp_path, *options, shard_count=5) as cluster:
        cluster.run_command("feed", "--site=virginia", "--until=now", "--timeout=120")
        [directory] = read_batches(cluster.endpoints[0], feed_pb2.FeedRequest())
        token = cluster.run_command("add", "virginia/ann", "balance", "1", "--print-token", "--timeout=120")
        request = feed_pb2.FeedRequest(cursor=bytes.fromhex(token))
        batches = read_batches(directory.server_addresses[0], request)
        # The cursor of an idle cluster advances, so an idle stream never counts as stalled.
        cursors = set()
        while len(cursors) < 5:
            cursors.add(next(batches).cursor)
        for site in SITES[1:]:
            cluster.run_command("cluster", "fault", "kill", site)
        with pytest.raises(grpc.RpcError) as error:
            list(batches)
        assert error.value.code() in (grpc.StatusCode.ABORTED, grpc.StatusCode.UNAVAILABLE)


def test_unordered_feed_outlasts_an_idle_period_while_a_shard_is_down(tmp_path):
    with run_cluster(tmp_path, "--archive", tmp_path / "archive", *CLUSTER_OPTIONS, shard_count=5) as cluster:
        cluster.run_command("feed", "--site=virginia", "--until=now", "--timeout=120")
        directory = wait_for_directory(cluster.endpoints[0])
        token = cluster.run_command("add", "virginia/ann", "balance", "1", "--print-token", "--timeout=120")
        request = feed_pb2.FeedRequest(cursor=bytes.fromhex(token), unordered=True)
        batches = read_batches(directory.server_addresses[0], request)
        next(batches)
        for site in ("tokyo", "singapore"):
            cluster.run_command("cluster", "fault", "kill", site)
        # An ordered stream ends after 10 s at one cursor.
        cursor, cursor_time = None, time.monotonic()
        while time.monotonic() < cursor_time + 12:
            if (batch := next(batches)).cursor != cursor:
                cursor, cursor_time = batch.cursor, time.monotonic()
        cluster.run_command("add", "virginia/ann", "balance", "1", "--id=deposit-1", "--timeout=120")
        transactions = next(batch.transactions for batch in batches if batch.transactions)
        assert transactions[0].request_id == b"deposit-1"
