"""Reads of an unavailable shard pause the other requests of their stream.

Input:    Tokyo's shard is on three nodes of its own, and two of them are killed. A client makes 50 deposits a
          second in Virginia, and then submits 3,000 gets in Tokyo. With --control another client submits
          them.
Expected: no deposit takes 300 ms longer than the slowest one before the gets.
Got:      the node stops reading the stream for 500 ms, until it counts that shard as stalled.
"""

import time

from harness import IS_CONTROL, Cluster, LatencyProbe, SetupError, exit_with_verdict
from tideline import Transaction


def make_deposit(index):
    return Transaction().add(f"virginia/account-{index}", "balance", 1)


with Cluster(shards=5, memory="512MiB", isolated_shard=3) as cluster:
    for node in [node for node in cluster.nodes if node.endswith("-shard3")][:2]:
        cluster.inject_fault("kill", node)
    client = cluster.create_client(cluster.get_endpoints("virginia-1"))
    read_client = cluster.create_client(cluster.get_endpoints("virginia-1")) if IS_CONTROL else client
    with LatencyProbe(client, make_deposit, rate=50) as baseline:
        time.sleep(3)
    if baseline.failures:
        raise SetupError(f"deposits fail before the gets: {baseline}")
    with LatencyProbe(client, make_deposit, rate=50) as probe:
        for index in range(3000):
            read_client.submit(Transaction().get(f"tokyo/account-{index}", "balance"))
        time.sleep(3)
exit_with_verdict(
    max(probe.latencies_ms) > max(baseline.latencies_ms) + 300,
    f"deposits before the gets: {baseline}; beside them: {probe}",
)
