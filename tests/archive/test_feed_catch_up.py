"""Consumers that start far behind: their search, and the resources that they take from an archiver."""

import os
import re
import resource
import socket
import subprocess
import threading
import time
from contextlib import ExitStack
from pathlib import Path

import pytest
from archive_support import (
    CLUSTER_OPTIONS,
    PROGRAM,
    SITES,
    connect_client,
    find_free_ports,
    is_restorable,
    read_status,
    run_archiver,
    run_cluster,
    run_process,
    wait_until,
)
from s3_mock import run_s3_mock
from test_feed_faults import read_batches

from tideline import Transaction
from tideline.v1 import feed_pb2

URL = "s3://backups/payments"
SHARD_COUNT = 20
CONSUMER_COUNT = 16


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("feed"), *CLUSTER_OPTIONS, shard_count=SHARD_COUNT) as cluster:
        yield cluster


def write_deposit(cluster, request_id):
    """Return its cursor."""
    options = [f"--id={request_id}", "--print-token", "--timeout=120"]
    return cluster.run_command("add", "tokyo/ann", "balance", "1", *options).strip()


def write_history(cluster, url, request_id, write_transactions=lambda: None):
    """Return two cursors. Those transactions and then the deposit `request_id` are archived between them."""
    wait_until(lambda: read_status(url)["restorable"])
    cursor = write_deposit(cluster, request_id + "-start")
    write_transactions()
    end_cursor = write_deposit(cluster, request_id)
    wait_until(lambda: is_restorable(url, bytes.fromhex(end_cursor)))
    return cursor, end_cursor


def is_feed_list(request):
    """Only the feed lists the logs in pages below S3's limit."""
    return "/log/" in request.query.get("prefix", "") and request.query["max-keys"] != "1000"


def read_shares(cluster, cursor, end_cursor):
    """Run all consumers at once, and return the sum of their transaction counts."""
    command = [PROGRAM, "feed", "--dir", cluster.directory, "--from", cursor, "--until", end_cursor]
    with ExitStack() as stack:
        counters, consumers = [], []
        for index in range(CONSUMER_COUNT):
            options = [f"--consumer={index}/{CONSUMER_COUNT}", "--timeout=120"]
            consumers.append(stack.enter_context(run_process(*command, *options, stdout=subprocess.PIPE)))
            counter = run_process("grep", "-c", '"stamp"', stdin=consumers[-1].stdout, stdout=subprocess.PIPE)
            counters.append(stack.enter_context(counter))
        assert [consumer.wait(600) for consumer in consumers] == [0] * CONSUMER_COUNT
        return sum(int(counter.stdout.read()) for counter in counters)


@pytest.mark.parametrize("from_oldest", [False, True])
def test_a_search_may_outlast_the_timeout_for_a_silent_server(cluster, from_oldest):
    name = f"slow-search-{from_oldest}"
    lock = threading.Lock()
    delayed_prefixes = set()

    def delay_list(request):
        # One at a time, so every attempt searches for at least 7 s, with any number of threads.
        if is_feed_list(request):
            with lock:
                time.sleep(7 / SHARD_COUNT)
                delayed_prefixes.add(request.query["prefix"])

    with run_s3_mock() as server, run_archiver(cluster, URL, "--log-interval=1s", name=name):
        cursor, end_cursor = write_history(cluster, URL, name)
        server.find_error = delay_list
        options = ["--from", "oldest" if from_oldest else cursor, "--until", end_cursor, "--timeout=120"]
        assert f'"{name}"' in cluster.run_command("feed", *options)
        assert len(delayed_prefixes) == SHARD_COUNT


def test_a_stream_from_the_oldest_instant_waits_for_the_first_upload(cluster):
    hidden_prefixes = set()
    [port] = find_free_ports(1)

    def hide_logs_once(request):
        if is_feed_list(request) and request.query["prefix"] not in hidden_prefixes:
            hidden_prefixes.add(request.query["prefix"])
            request.query["prefix"] += "absent"

    with run_s3_mock() as server, run_archiver(cluster, URL, f"--feed-port={port}", name="first-upload"):
        write_history(cluster, URL, "first-upload")
        server.find_error = hide_logs_once
        request = feed_pb2.FeedRequest(from_oldest=True, until_present=True)
        batches = read_batches(f"127.0.0.1:{port}", request)
        request_ids = [transaction.request_id for batch in batches for transaction in batch.transactions]
        assert b"first-upload" in request_ids
        assert len(hidden_prefixes) == SHARD_COUNT


def test_a_search_without_progress_reaches_the_timeout_of_the_consumer(cluster):
    is_released = threading.Event()

    def block_list(request):
        if is_feed_list(request):
            is_released.wait()

    with run_s3_mock() as server, run_archiver(cluster, URL, "--log-interval=1s", name="stuck-search"):
        cursor, end_cursor = write_history(cluster, URL, "stuck-search")
        server.find_error = block_list
        command = [PROGRAM, "feed", "--dir", cluster.directory, "--from", cursor, "--timeout=3"]
        try:
            process = subprocess.run(command, capture_output=True, text=True, timeout=120)
        finally:
            is_released.set()
        assert process.returncode != 0 and "unavailable" in process.stderr


def test_consumers_stay_within_the_default_limit_on_descriptors(cluster):
    def limit_descriptors():
        resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024))

    options = {"name": "descriptors", "preexec_fn": limit_descriptors}
    with run_s3_mock() as server, run_archiver(cluster, URL, "--log-interval=1s", **options) as archiver:
        cursors = write_history(cluster, URL, "descriptors")
        server.find_error = lambda request: time.sleep(0.3)
        assert read_shares(cluster, *cursors) == 1
        # Idle connections to S3 stay open. Each of 256 streams needs one more descriptor.
        assert len(os.listdir(f"/proc/{archiver.pid}/fd")) + 256 < 1024


def test_idle_connections_stop_neither_the_feed_nor_the_backup(cluster, tmp_path):
    def limit_descriptors():
        resource.setrlimit(resource.RLIMIT_NOFILE, (512, 512))

    url = tmp_path / "archive"
    with run_archiver(cluster, url, name="connections", preexec_fn=limit_descriptors) as archiver:
        host, port = re.search(r"address=(\S+):(\d+)", archiver.read_log()).groups()
        with ExitStack() as stack:
            for _ in range(600):
                stack.enter_context(socket.create_connection((host, port)))
            assert read_shares(cluster, *write_history(cluster, url, "connections")) == 1
        assert "Too many open files" not in archiver.read_log()


def test_an_archiver_keeps_a_bounded_part_of_all_logs_in_memory(tmp_path):
    def count_written_mib():
        return sum(path.stat().st_size for path in url.glob("log/*/*/*")) >> 20

    url = tmp_path / "archive"
    with run_cluster(tmp_path, *CLUSTER_OPTIONS, shard_count=64) as cluster:
        # Neither this interval nor the size of one shard's log ends an object.
        options = ["--no-feed", "--log-interval=1000h"]
        with run_archiver(cluster, url, *options), connect_client(cluster) as client:
            wait_until(lambda: len(list(url.glob("log/*"))) == 64)
            for first_number in range(0, 2000, 100):
                keys = [f"account-{number}" for number in range(first_number, first_number + 100)]
                futures = [client.submit(Transaction().put(key, "pdf", os.urandom(64 << 10))) for key in keys]
                for future in futures:
                    future.result().require_commit()
            # At most 96 of these 125 MiB stay in memory.
            wait_until(lambda: count_written_mib() >= 20)


def read_memory_mib(process, field):
    return int(Path(f"/proc/{process.pid}/status").read_text().split(field + ":")[1].split()[0]) >> 10


def test_consumers_that_catch_up_stay_within_the_memory_of_the_feed(cluster, tmp_path):
    url = tmp_path / "archive"
    document_count = 4000

    def write_documents():
        document = b"x" * (32 << 10)
        with connect_client(cluster) as client:
            for _ in range(document_count // 200):
                keys = [f"{SITES[number % 5]}/account-{number}" for number in range(200)]
                futures = [client.submit(Transaction().put(key, "document", document)) for key in keys]
                for future in futures:
                    future.result().require_commit()

    with run_archiver(cluster, url, "--log-interval=10s", name="writer"):
        cursors = write_history(cluster, url, "documents", write_documents)
    with run_archiver(cluster, url, name="reader") as archiver:
        initial_mib = read_memory_mib(archiver, "VmRSS")
        assert read_shares(cluster, *cursors) == document_count + 1
        assert read_memory_mib(archiver, "VmHWM") - initial_mib < 1024
