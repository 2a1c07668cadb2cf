"""A follower that catches up while the third copy is down keeps every missed epoch in memory.

Input:    five sites, memory_budget 256 MiB. Frankfurt is cut off while 700 MiB are written to Virginia's
          shards. Then Oregon crashes, and 4 s later Frankfurt's links return. With --control, Oregon keeps
          running.
Expected: Frankfurt catches up within its memory budget.
Got:      its resident memory grows with the missed bytes, to over 700 MiB. With --control it stays below 256
          MiB.
"""

import os
import time

from harness import IS_CONTROL, SITES, Cluster, execute_all, exit_with_verdict
from replication_common import find_shard_partitions, get_peak_resident_mib, measure_outages
from tideline import Transaction

BUDGET_MIB = 256
MISSED_MIB = int(os.environ.get("MISSED_MIB", 700))


def make_write(partition, index):
    transaction = Transaction()
    for offset in range(16):
        transaction.put(partition, f"document/{(16 * index + offset) % 256}", os.urandom(16 << 10))
    return transaction


with Cluster(memory=f"{BUDGET_MIB}MiB") as cluster:
    client = cluster.create_client(cluster.get_endpoints("virginia-1"))
    partitions = find_shard_partitions(client, SITES, 10)
    partitions = {shard: partitions[shard] for shard in (0, 5)}
    cluster.inject_fault("isolate", "frankfurt")
    start_time = time.monotonic()
    execute_all(
        client, (make_write(partitions[5 * (index % 2)], index // 2) for index in range(4 * MISSED_MIB)), 16
    )
    print(
        f"wrote {MISSED_MIB} MiB in {time.monotonic() - start_time:.0f} s;",
        f"peak of frankfurt-1 so far: {get_peak_resident_mib(cluster, 'frankfurt-1')} MiB",
    )
    if not IS_CONTROL:
        cluster.inject_fault("kill", "oregon")
    time.sleep(4)
    cluster.inject_fault("heal")
    outages = measure_outages(client, partitions, 80)
    print(f"seconds until the first commit, by shard: {outages}")
    if IS_CONTROL:
        cluster.require_health(80)
    time.sleep(2)
    peaks = {node: get_peak_resident_mib(cluster, node) for node in cluster.nodes if cluster.is_running(node)}
    print(f"peak resident MiB: {peaks}")
exit_with_verdict(
    peaks["frankfurt-1"] > BUDGET_MIB,
    f"frankfurt-1 peaked at {peaks['frankfurt-1']} MiB with a memory_budget of {BUDGET_MIB} MiB",
)
