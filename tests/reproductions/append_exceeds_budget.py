"""One transaction with appends on several shards takes an idle node beyond its memory budget.

Input:    five nodes with a budget of 256 MiB and no other load. One transaction appends one byte to 16 values
          of just under 1 MiB on each of the ten shards, within the documented limits, and puts 8 MiB. With
          --control it has no appends.
Expected: it commits, and no node's resident memory exceeds the budget.
Got:      more than the budget. Each node stores six of the shards, and holds several copies of their values.
"""

import os
import time

from harness import IS_CONTROL, MIB, SITES, Cluster, exit_with_verdict
from snapshots_common import find_partition
from stress_grpc import MemoryGuard, Operation, make_execute_method, open_channel, pb, require_commit

BUDGET_MIB = 256


def make_put(partition, item, byte_count):
    return Operation(kind=Operation.PUT, partition=partition, item=item, bytes_value=os.urandom(byte_count))


def commit_operations(execute, operations):
    require_commit(execute, pb.Transaction(request_id=os.urandom(16), operations=operations))


with Cluster(memory=f"{BUDGET_MIB}MiB", workers=2, round_trip_scale=0.2) as cluster, MemoryGuard(
    cluster
) as guard:
    execute = make_execute_method(open_channel(cluster))
    client = cluster.create_client()
    partitions = [find_partition(client, f"{SITES[shard % 5]}/", shard)[0].encode() for shard in range(10)]
    keys = [(partition, b"item-%d" % index) for partition in partitions for index in range(16)]
    for partition, item in keys:
        commit_operations(execute, [make_put(partition, item, MIB - 200)])
    operations = [
        Operation(kind=Operation.APPEND, partition=partition, item=item, bytes_value=b"x")
        for partition, item in ([] if IS_CONTROL else keys)
    ]
    operations += [make_put(partitions[0], b"new-%d" % index, MIB - 1024) for index in range(8)]
    commit_operations(execute, operations)
    time.sleep(2)
exit_with_verdict(
    max(guard.peaks_mib.values()) > BUDGET_MIB,
    f"peak resident MiB: {guard.peaks_mib}; the budget is {BUDGET_MIB}",
)
