"""Runs the archive commands, and compares clusters."""

import json
import shutil
import socket
import struct
import subprocess
import time
import tomllib
from contextlib import ExitStack, contextmanager
from datetime import datetime, timedelta, timezone

from local_cluster import BUILD_DIRECTORY, SOURCE_DIRECTORY, LocalCluster

from tideline import Client, ClientOptions, Transaction

PROGRAM = BUILD_DIRECTORY / "tideline"
SITES = ("virginia", "oregon", "frankfurt", "tokyo", "singapore")
CLUSTER_OPTIONS = ("--round-trip-scale", "0.1", "--memory", "512MiB")
UNIX_EPOCH = datetime(1970, 1, 1, tzinfo=timezone.utc)


def run_tideline(*arguments, expected_status=0):
    """Return standard output, followed by standard error after a failure."""
    process = subprocess.run([PROGRAM, *arguments], capture_output=True, text=True)
    assert process.returncode == expected_status, process.stdout + process.stderr
    return process.stdout + (process.stderr if expected_status else "")


def wait_until(condition, timeout=120):
    deadline = time.monotonic() + timeout
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.1)


def find_free_ports(count):
    with ExitStack() as stack:
        sockets = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(count)]
        return [listener.getsockname()[1] for listener in sockets]


def build_fault_shim(directory):
    """Return the variables with which nodes and archivers take their faults from set_node_faults."""
    shim_path = directory / "fault_shim.so"
    source_path = SOURCE_DIRECTORY / "tests/reproductions/fault_shim.c"
    subprocess.run(["gcc", "-w", "-shared", "-fPIC", "-o", shim_path, source_path], check=True)
    for site in SITES:
        (directory / f"{site}-1.control").write_bytes(bytes(4096))
    return {"LD_PRELOAD": str(shim_path), "FAULT_SHIM_DIRECTORY": str(directory)}


def set_node_faults(directory, site, clock_offset_s=0, write_errno=0, path_pattern=""):
    """Write the struct Control of fault_shim.c, which running processes have mapped."""
    with (directory / f"{site}-1.control").open("r+b") as file:
        file.write(struct.pack("40xqq40x128s", write_errno, clock_offset_s, path_pattern.encode()))


def read_status(url, *options):
    process = subprocess.run([PROGRAM, "archive", "status", url, "--json", *options], capture_output=True)
    return json.loads(process.stdout) if process.stdout else {"restorable": []}


def format_token_time(token):
    instant = UNIX_EPOCH + timedelta(microseconds=int.from_bytes(token[-8:], "big"))
    return instant.strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def is_restorable(url, token, *options):
    intervals = read_status(url, *options)["restorable"]
    return any(interval["first"] <= format_token_time(token) <= interval["last"] for interval in intervals)


def connect_client(cluster):
    return Client(cluster.endpoints, ClientOptions(timeout=120))


def read_snapshot(client):
    """Return the token and the sorted rows of a new snapshot."""
    snapshot = client.pin_snapshot()
    return snapshot.token, sorted(snapshot.iterate_rows())


def make_payment(number):
    payer = f"{SITES[number % 5]}/payer-{number % 7}"
    payee = f"{SITES[number % 3]}/payee"
    return Transaction().add(payer, "balance", -number - 1).add(payee, "balance", number + 1)


def send_payments(client, numbers):
    futures = [client.submit(make_payment(number), request_id=f"payment-{number}") for number in numbers]
    return [future.result().require_commit() for future in futures]


def take_snapshot(cluster, payment_numbers):
    """Send those payments, and return the result of read_snapshot."""
    with connect_client(cluster) as client:
        send_payments(client, payment_numbers)
        return read_snapshot(client)


@contextmanager
def run_cluster(directory, *options, shard_count=10):
    cluster = LocalCluster(directory / "cluster", [])
    try:
        cluster.run_command("cluster", "up", f"--shards={shard_count}", "--workers=1", *options)
        config = tomllib.loads((cluster.directory / "cluster.toml").read_text())
        cluster.endpoints = [node["client_address"] for node in config["nodes"]]
        yield cluster
    finally:
        cluster.run_command("cluster", "down", "--force")
        shutil.rmtree(cluster.directory)


@contextmanager
def run_restored_cluster(directory, url, *options, shard_count=10):
    run_tideline(
        "restore", "--from", url, "--dir", directory / "cluster", "--shards", str(shard_count), *options
    )
    with run_cluster(directory, *CLUSTER_OPTIONS, shard_count=shard_count) as cluster:
        yield cluster


@contextmanager
def run_process(*arguments, **options):
    with subprocess.Popen(arguments, **options) as process:
        try:
            yield process
        finally:
            process.kill()


@contextmanager
def run_archiver(cluster, url, *options, name="archiver", **process_options):
    """Run an archiver until it has logged its start. Its spool and its log are beside the cluster."""
    spool = cluster.directory.parent / name
    command = [PROGRAM, "archiver", "--dir", cluster.directory, "--to", url, "--spool", spool]
    if not any(str(option).startswith("--log-interval") for option in options):
        command.append("--log-interval=300ms")
    log_path = spool.with_suffix(".log")
    with log_path.open("w") as log, run_process(*command, *options, stderr=log, **process_options) as process:
        process.spool, process.read_log = spool, log_path.read_text
        wait_until(lambda: process.poll() is not None or "event=archiving" in process.read_log())
        assert process.poll() is None, process.read_log()
        yield process


def stop_archiver(archiver, expected_status=0):
    archiver.terminate()
    assert archiver.wait(120) == expected_status, archiver.read_log()


def count_spooled_shards(spool_directory, token):
    """Return the number of shards whose spooled log resolves `token`."""
    paths = spool_directory.glob("tideline-spool/log/*/*/*")
    clock = int.from_bytes(token[-8:], "big")
    return len({path.parents[1] for path in paths if int(path.name.split("-")[2]) >= clock})


def check_restored_rows(directory, url, rows, *options, shard_count):
    with run_restored_cluster(directory, url, *options, shard_count=shard_count) as cluster:
        with connect_client(cluster) as client:
            assert read_snapshot(client)[1] == rows
