"""Checks that two leaders without a link commit together, as docs/fault-model.md says."""

import time
from collections.abc import Iterator

from client import Client, iterate_attempts
from limits import compare_values, make_put, make_transaction
from local_cluster import LocalCluster
from stubs import Message, Operation, api, make_operation


def execute_through_node(client: Client, node: str, transaction: Message) -> Message:
    """Unlike Client.execute, it sends to no other node."""
    for _ in iterate_attempts(f"a transaction through {node}"):
        send = client.send_unary(node, transaction, timeout=3)
        if send.is_confirmed:
            return send.final
        time.sleep(0.1)


def check_relays(cluster: LocalCluster, client: Client) -> Iterator[str]:
    """Neither node has a replica of the other's shards, so the cut moves no leader."""
    shards = client.describe_cluster(client.nodes[0]).shards
    replicas_by_home = {shard.replicas[0]: shard.replicas for shard in shards}
    nodes = next((first, second) for first in replicas_by_home for second in replicas_by_home
                 if first not in replicas_by_home[second] and second not in replicas_by_home[first])
    for index, shard in enumerate(shards):
        if shard.replicas[0] in nodes:
            cluster.run_command("move-leader", str(index), shard.replicas[0])
    partitions = [f"{cluster.nodes[node]['site']}/relay".encode() for node in nodes]
    cluster.inject_fault("cut", *nodes)
    # The first write has its origin at its gateway, and the second across the cut.
    for size, (writer, reader) in enumerate((nodes, nodes[::-1]), start=1):
        write = make_transaction(*(make_put(b"", size, partition) for partition in partitions))
        outcome = execute_through_node(client, writer, write).outcome
        yield from compare_values(f"write through {writer}", outcome, api.COMMITTED)
        read = make_transaction(*(make_operation(Operation.GET, partition) for partition in partitions))
        results = execute_through_node(client, reader, read).results
        yield from compare_values(f"sizes read through {reader}",
                                  [len(result.bytes_value) for result in results], [size, size])
    cluster.inject_fault("heal")
