"""Checks what a cluster refuses to do while it cannot know its data. The cluster does not recover from it."""

import json
import os
import random
import re
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from client import Client, iterate_attempts
from limits import compare_values, make_put, make_transaction
from local_cluster import LocalCluster
from stubs import Operation, api, make_operation

# For how long something that must not happen gets the chance. It is several election timeouts.
OBSERVATION_SECONDS = 3


def wait_for_status(cluster: LocalCluster, description: str, condition: Callable[[Any], bool]) -> Any:
    """Returns the first output of `status --json` that satisfies `condition`."""
    command = [str(cluster.program), "status", "--json", "--dir", str(cluster.directory)]
    for _ in iterate_attempts(description):
        status = json.loads(subprocess.run(command, capture_output=True).stdout)
        if condition(status):
            return status
        time.sleep(0.1)


def list_nodes_in_state(status: Any, state: str) -> list[str]:
    return [node["name"] for node in status["nodes"] if node.get("state") == state]


def reboot_node(cluster: LocalCluster, node: str) -> None:
    """Restarts `node` without its local witness, which a reboot of its machine would delete."""
    process_id = next(cluster.directory.rglob(f"{node}.pid")).read_text().strip()
    open_paths = [Path(os.path.realpath(path)) for path in Path(f"/proc/{process_id}/fd").iterdir()]
    (witness_path,) = (path for path in open_paths if path.match("/dev/shm/tideline-*"))
    cluster.inject_fault("kill", node)
    witness_path.unlink()
    cluster.inject_fault("start", node)


def wait_for_arbiters(log_offsets: dict[Path, int], absent_node: str, shards: set[int]) -> None:
    """Waits until the logs, from `log_offsets` on, report an arbiter for `absent_node` in all `shards`."""
    pattern = f'moves a vote from {absent_node} to the arbiter [^"]*" shard=([0-9]+)'.encode()
    for _ in iterate_attempts("the shards have arbiters"):
        text = b"".join(path.read_bytes()[offset:] for path, offset in log_offsets.items())
        if shards <= {int(shard) for shard in re.findall(pattern, text)}:
            return
        time.sleep(0.1)


def check_reboots(cluster: LocalCluster, client: Client) -> Iterator[str]:
    """A rebooted copy counts only once two other voters admit it, or for one start with a waiver."""
    shards = client.describe_cluster(client.nodes[0]).shards
    home, _, absent_node = shards[0].replicas
    nodes_without_copy = [node for node in cluster.nodes if node not in shards[0].replicas]
    partition = f"{cluster.nodes[home]['site']}/reboot".encode()
    config_file = str(cluster.directory / "cluster.toml")
    cluster.wait_until_healthy()
    for node in [*nodes_without_copy, absent_node]:
        cluster.inject_fault("kill", node)
    for _ in range(2):
        reboot_node(cluster, home)
        for _ in iterate_attempts("status names the copy that waits"):
            if f"{home} waits for both other copies" in cluster.run_command("status", expected_status=1):
                break
        yield from compare_values("Describe after a reboot", client.describe_cluster(home).node_name, home)
        write = make_transaction(make_put(b"", partition=partition))
        send = client.send_unary(home, write, OBSERVATION_SECONDS)
        yield from compare_values("a rebooted copy confirmed a write", send.is_confirmed, False)
        cluster.inject_fault("kill", home)
        cluster.run_program("waive-site", cluster.nodes[absent_node]["site"], "--other-machines-retired",
                            "--config", config_file, "--node", home).check_returncode()
        cluster.inject_fault("start", home)
        client.execute(write, random.Random(0), home)
    log_offsets = {path: path.stat().st_size for path in cluster.directory.glob("logs/*.log")}
    for node in nodes_without_copy:
        cluster.inject_fault("start", node)
    wait_for_arbiters(log_offsets, absent_node,
                      {index for index, shard in enumerate(shards) if shard.replicas[0] == home})
    # Each of the two steps of that change, and the write that may precede it, takes one confirmation.
    for _ in range(3):
        client.execute(make_transaction(make_put(b"", partition=partition)), random.Random(0), home)
    reboot_node(cluster, home)
    client.execute(make_transaction(make_put(b"", partition=partition)), random.Random(0), home)
    cluster.inject_fault("start", absent_node)
    cluster.wait_until_healthy()


def check_two_lost_disks(cluster: LocalCluster, client: Client) -> Iterator[str]:
    """A shard that has lost two of its three disks stays unavailable rather than forget confirmed data."""
    home, follower, survivor = client.describe_cluster(client.nodes[0]).shards[0].replicas
    partition = f"{cluster.nodes[home]['site']}/two-disks".encode()
    # Only the two disks that are lost have this write.
    cluster.inject_fault("kill", survivor)
    client.execute(make_transaction(make_put(b"", partition=partition)), random.Random(0), home)
    for node in (home, follower):
        cluster.inject_fault("wipe-disk", node)
    cluster.inject_fault("start", "all")
    read = api.Transaction(operations=[make_operation(Operation.GET, partition)])
    wait_for_status(cluster, "a serving node", lambda status: bool(list_nodes_in_state(status, "serving")))
    end_time = time.monotonic() + OBSERVATION_SECONDS
    while time.monotonic() < end_time:
        for node in client.nodes:
            if client.send_unary(node, read, 0.3).is_confirmed:
                yield f"{node} confirmed a read of a shard that has lost two disks"
