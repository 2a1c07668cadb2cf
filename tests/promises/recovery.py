"""Checks what a cluster refuses to do while it cannot know its data. The cluster does not recover from it."""

import json
import random
import subprocess
import time
from collections.abc import Callable, Iterator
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


def serve_with_waived_site(cluster: LocalCluster, node: str, site: str) -> None:
    """Restarts `node`, which lacks one witness, with a waiver until it serves, and then without it."""
    cluster.inject_fault("kill", node)
    config_file = str(cluster.directory / "cluster.toml")
    cluster.run_program("waive-site", site, "--config", config_file, "--node", node).check_returncode()
    cluster.inject_fault("start", node)
    wait_for_status(cluster, f"{node} serves with a waiver",
                    lambda status: node in list_nodes_in_state(status, "serving"))
    cluster.inject_fault("kill", node)
    cluster.inject_fault("start", node)


def check_witnesses(cluster: LocalCluster, client: Client) -> Iterator[str]:
    """A starting node waits for all other sites but one, unless one is waived. It answers only Describe."""
    *first_nodes, next_node, last_node = client.nodes
    cluster.inject_fault("kill", "all")
    for node in first_nodes:
        cluster.inject_fault("start", node)
    yield from compare_values("Describe", client.describe_cluster(first_nodes[0]).node_name, first_nodes[0])
    time.sleep(1)
    send = client.send_unary(first_nodes[0], make_transaction(make_put(b"starting")), OBSERVATION_SECONDS)
    yield from compare_values("a starting node confirmed a write", send.is_confirmed, False)
    status = wait_for_status(cluster, "any status", lambda status: True)
    yield from compare_values("serving nodes without two sites", list_nodes_in_state(status, "serving"), [])
    missing_sites = ", ".join(cluster.nodes[node]["site"] for node in (next_node, last_node))
    for _ in iterate_attempts("status names the missing witnesses"):
        output = cluster.run_command("status", expected_status=1)
        if f"{first_nodes[0]} is starting and waits for {missing_sites}" in output:
            break
    serve_with_waived_site(cluster, first_nodes[0], cluster.nodes[last_node]["site"])
    time.sleep(OBSERVATION_SECONDS)
    status = wait_for_status(cluster, "any status", lambda status: True)
    yield from compare_values("serving nodes after a used waiver", list_nodes_in_state(status, "serving"), [])
    cluster.inject_fault("start", next_node)
    wait_for_status(cluster, "serving nodes with one site down",
                    lambda status: list_nodes_in_state(status, "serving") == [*first_nodes, next_node])
    cluster.inject_fault("start", last_node)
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
