"""Large strict reads through other sites delay a leader's heartbeats, which causes elections and rollbacks
without a fault.

Input:    five sites with the default round trips and links of 30 MB/s. For 25 s, four clients in Oregon and
          four in Frankfurt each repeat a read of 7.5 MB from shard 0, which Virginia leads. Another client
          writes to shard 5, which it leads too. With --control, the eight clients read through Virginia, so
          the results cross no link.
Expected: no election and no rollback, since no node, disk or link has failed.
Got:      Virginia is deposed every few seconds, and writes to shard 5 are rolled back.
"""

import os
import threading
import time

from harness import IS_CONTROL, SITES, Cluster, LatencyProbe, execute_all, exit_with_verdict
from replication_common import find_shard_partitions, limit_bandwidth
from tideline import Transaction

ITEMS = [f"document/{index}" for index in range(15)]


def sum_metric(cluster, name):
    return int(sum(cluster.get_metrics(node)[name] for node in cluster.nodes))


def read_documents(client, partition, deadline):
    while time.monotonic() < deadline:
        transaction = Transaction()
        for item in ITEMS:
            transaction.get(partition, item)
        client.execute(transaction)
        time.sleep(0.5 if IS_CONTROL else 0)


with Cluster(round_trip_scale=1, memory="2GiB") as cluster:
    writer = cluster.create_client(cluster.get_endpoints("virginia-1"))
    partitions = find_shard_partitions(writer, SITES, 10)
    execute_all(writer, (Transaction().put(partitions[0], item, os.urandom(500_000)) for item in ITEMS), 2)
    limit_bandwidth(cluster, "*", "*", 30_000_000)
    time.sleep(2)
    initial_election_count = sum_metric(cluster, "elections_total")
    deadline = time.monotonic() + 25
    gateways = ("virginia-1", "virginia-1") if IS_CONTROL else ("oregon-1", "frankfurt-1")
    readers = [cluster.create_client(cluster.get_endpoints(node)) for node in gateways]
    threads = [
        threading.Thread(target=read_documents, args=(reader, partitions[0], deadline))
        for reader in 4 * readers
    ]
    with LatencyProbe(writer, lambda _: Transaction().add(partitions[5], "count", 1), rate=20) as probe:
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
    election_count = sum_metric(cluster, "elections_total") - initial_election_count
    rollback_count = sum_metric(cluster, "rollbacks_total")
exit_with_verdict(
    election_count > 0,
    f"{election_count} elections and {rollback_count} rollbacks; writes to shard 5: {probe}",
)
