"""Shared code of the reproductions for elections, replication and the peer network."""

import json
import os
import socket
import time

from harness import SetupError
from tideline import Committed, Transaction


def get_status(cluster):
    output = cluster.run_command("status", "--json").stdout
    return json.loads(next(line for line in output.splitlines() if line.startswith("{")))


def find_shard_partitions(client, sites, shard_count):
    """Return {shard: partition}, by the shard number in the stamp of a single-shard write."""
    partitions = {}
    for start in range(0, 400, 8):
        names = [f"{site}/probe{index}" for site in sites for index in range(start, start + 8)]
        futures = [client.submit(Transaction().put(name, "count", 0)) for name in names]
        for name, future in zip(names, futures):
            partitions.setdefault(int.from_bytes(future.result().require_commit().stamp[8:10], "big"), name)
        if len(partitions) == shard_count:
            return dict(sorted(partitions.items()))
    raise SetupError(f"found partitions for {len(partitions)} shards, expected {shard_count}")


def measure_outages(client, partitions, timeout_seconds):
    """Write to each shard until it commits. Return {shard: seconds until its first commit, or None}."""
    start_time = time.monotonic()
    outages = dict.fromkeys(partitions)

    def record_result(shard, future):
        if isinstance(future.result(), Committed) and outages[shard] is None:
            outages[shard] = round(time.monotonic() - start_time, 1)

    while None in outages.values() and time.monotonic() < start_time + timeout_seconds:
        for shard, partition in partitions.items():
            if outages[shard] is None:
                future = client.submit(Transaction().add(partition, "count", 1), timeout=3)
                future.add_done_callback(lambda future, shard=shard: record_result(shard, future))
        time.sleep(0.25)
    return dict(outages)


def get_epoch_lag(cluster, shard, node):
    """Return how many durable epochs of `shard` the log of `node` lacks."""
    status = get_status(cluster)["shards"][shard]
    return status["durable_index"] - next(
        replica["last_index"] for replica in status["replicas"] if replica["node"] == node
    )


def limit_bandwidth(cluster, source, destination, bytes_per_second):
    """Set an emulator rule, because `tideline cluster fault` has no flag for bandwidth."""
    rule = {
        "name": f"bandwidth {source} {destination}",
        "from": source,
        "to": destination,
        "bytes_per_second": bytes_per_second,
    }
    directory = os.open(cluster.directory / "run", os.O_PATH)
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as control_socket:
        control_socket.bind("")
        control_socket.settimeout(10)
        control_socket.connect(f"/proc/self/fd/{directory}/emulator.sock")
        control_socket.send(json.dumps({"version": 1, "command": "set", "rules": [rule]}).encode())
        response = json.loads(control_socket.recv(200 << 10))
    os.close(directory)
    if response["code"] != 0:
        raise SetupError(f"the emulator refused the rule: {response['message']}")
