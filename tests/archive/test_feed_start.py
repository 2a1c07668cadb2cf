"""Where a feed without a cursor starts while the clocks of nodes are wrong."""

import struct
import subprocess
import time

import pytest
from archive_support import CLUSTER_OPTIONS, SITES, connect_client, run_cluster, wait_until
from local_cluster import SOURCE_DIRECTORY
from test_feed_faults import wait_for_directory

from tideline import Client, ClientOptions, FeedOptions, Transaction


def set_clock_offset(directory, site, offset_seconds):
    with open(directory / f"{site}-1.control", "r+b") as control_file:
        # Control.clock_offset_s follows six 8-byte fields.
        control_file.write(struct.pack("48xq", offset_seconds))


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    shim_path, shim_source = tmp_path / "fault_shim.so", SOURCE_DIRECTORY / "tests/reproductions/fault_shim.c"
    subprocess.run(["gcc", "-w", "-shared", "-fPIC", "-o", shim_path, shim_source], check=True)
    for site in SITES:
        (tmp_path / f"{site}-1.control").write_bytes(bytes(4096))
    monkeypatch.setenv("LD_PRELOAD", str(shim_path))
    monkeypatch.setenv("FAULT_SHIM_DIRECTORY", str(tmp_path))
    with run_cluster(tmp_path, "--archive", tmp_path / "archive", *CLUSTER_OPTIONS, shard_count=5) as cluster:
        cluster.run_command("feed", "--until=now", "--timeout=120")
        yield cluster


def commit_deposit(client, request_id):
    client.execute(Transaction().add("virginia/ann", "balance", 1), request_id=request_id).require_commit()


def read_feed_around_deposit(cluster, site):
    """Return the first cursor's clock and the request ids of a feed whose call precedes a deposit."""
    options = ClientOptions(timeout=120, discover_nodes=False)
    with connect_client(cluster) as payer, Client(cluster.endpoints[SITES.index(site)], options) as consumer:
        feed = consumer.read_feed(FeedOptions(until_present=True))
        commit_deposit(payer, "after")
        batches = list(feed)
    return int.from_bytes(batches[0].cursor[-8:]), list_request_ids(batches)


def test_starts_at_the_call_through_a_node_whose_clock_is_ahead(cluster, tmp_path, monkeypatch):
    set_clock_offset(tmp_path, "oregon", 3600)
    [log_path] = cluster.directory.rglob("oregon-1.log")
    wait_until(lambda: "wall clock is wrong" in log_path.read_text())
    call_time = time.time()
    # The consumer's clock is ahead too.
    monkeypatch.setattr(time, "time_ns", lambda: int((time.time() + 3600) * 1e9))
    start_clock, request_ids = read_feed_around_deposit(cluster, "oregon")
    assert request_ids == [b"after"] and start_clock / 1e6 > call_time - 120


def test_starts_a_second_early_while_a_node_is_silent(cluster):
    cluster.run_command("cluster", "fault", "kill", "oregon-1")

    def measure_lag():
        return time.time() - wait_for_directory(cluster.endpoints[SITES.index("virginia")]).node_time / 1e6

    wait_until(lambda: measure_lag() > 0.9, timeout=30)


def read_fresh_clock(cluster):
    with connect_client(cluster) as client:
        result = client.read_snapshot(Transaction().get("virginia/ann", "balance"), fresh=True)
        return int.from_bytes(result.token[-8:]) / 1e6


def advance_all_clocks(cluster, directory):
    for site in SITES:
        set_clock_offset(directory, site, 3600)
    wait_until(lambda: read_fresh_clock(cluster) > time.time() + 3000)
    for address in cluster.endpoints:
        wait_until(lambda: wait_for_directory(address).node_time / 1e6 > time.time() + 3000)


def correct_all_clocks(cluster, directory):
    """Return once the time of each node stands still with the stamps, an hour ahead."""
    for site in SITES:
        set_clock_offset(directory, site, 0)
    for address in cluster.endpoints:
        wait_until(lambda: 3000 < wait_for_directory(address).node_time / 1e6 - time.time() < 3597)


def list_request_ids(batches):
    return [transaction.request_id for batch in batches for transaction in batch.transactions]


def test_starts_at_the_call_across_a_jump_of_all_clocks_and_its_correction(cluster, tmp_path):
    with connect_client(cluster) as client:
        # A feed asks a node only at its first iteration.
        feeds = [client.read_feed(FeedOptions(until_present=True)) for _ in range(2)]
        commit_deposit(client, "before-jump")
        advance_all_clocks(cluster, tmp_path)
        assert list_request_ids(feeds[0]) == [b"before-jump"]
        correct_all_clocks(cluster, tmp_path)
        assert list_request_ids(feeds[1]) == [b"before-jump"]
    start_clock, request_ids = read_feed_around_deposit(cluster, "virginia")
    assert request_ids == [b"after"] and start_clock / 1e6 > read_fresh_clock(cluster) - 120


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue 410")
def test_omits_commits_between_a_corrected_jump_of_all_clocks_and_the_call(cluster, tmp_path):
    advance_all_clocks(cluster, tmp_path)
    correct_all_clocks(cluster, tmp_path)
    with connect_client(cluster) as client:
        commit_deposit(client, "before")
    # The manual allows a start that is early by 1 s and a network delay.
    time.sleep(2)
    assert read_feed_around_deposit(cluster, "virginia")[1] == [b"after"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue 193")
def test_starts_at_the_call_through_a_node_that_restarted_after_a_jump_of_all_clocks(cluster, tmp_path):
    options = ClientOptions(timeout=120, discover_nodes=False)
    endpoint = cluster.endpoints[SITES.index("oregon")]
    with connect_client(cluster) as payer, Client(endpoint, options) as consumer:
        feed = consumer.read_feed(FeedOptions(until_present=True))
        commit_deposit(payer, "before-jump")
        advance_all_clocks(cluster, tmp_path)
        cluster.run_command("cluster", "fault", "kill", "oregon-1")
        cluster.run_command("cluster", "fault", "start", "oregon-1")
        assert list_request_ids(feed) == [b"before-jump"]
