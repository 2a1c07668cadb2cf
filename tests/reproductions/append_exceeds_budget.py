"""One transaction with appends on several shards takes an idle node beyond its memory budget.

Input:    five nodes with a budget of 256 MiB and no other load. One transaction at a time, three in all,
          appends one byte to 16 values of just under 1 MiB on each of Virginia's and Oregon's four shards,
          and puts 8 MiB, all within the documented limits. With --control the transactions have no appends.
Expected: no node's resident memory exceeds the budget.
Got:      more than the budget. A node holds about five copies of what it leads, and three of what it follows.
"""

import os
import time

from harness import IS_CONTROL, MIB, Cluster, SetupError, exit_with_verdict
from snapshots_common import find_partition
from stress_grpc import (
    MemoryGuard,
    Operation,
    commit_with_retries,
    describe_answer,
    make_execute_method,
    open_channel,
    pb,
)

BUDGET_MIB = 256
# The shards of each site in a cluster with ten.
SHARDS = {"virginia/": (0, 5), "oregon/": (1, 6)}


def make_put(partition, item, byte_count):
    return Operation(kind=Operation.PUT, partition=partition, item=item, bytes_value=os.urandom(byte_count))


def execute_operations(execute, operations, expected_outcomes=(pb.COMMITTED,)):
    answer = commit_with_retries(execute, pb.Transaction(request_id=os.urandom(16), operations=operations))
    if answer.outcome not in expected_outcomes:
        raise SetupError(f"a transaction is {describe_answer(answer)}")


with Cluster(memory=f"{BUDGET_MIB}MiB", workers=2, round_trip_scale=1) as cluster, MemoryGuard(
    cluster
) as guard:
    execute = make_execute_method(open_channel(cluster))
    client = cluster.create_client()
    partitions = [
        find_partition(client, prefix, shard)[0].encode() for prefix in SHARDS for shard in SHARDS[prefix]
    ]
    keys = [(partition, b"item-%d" % index) for partition in partitions for index in range(16)]
    for partition, item in keys:
        execute_operations(execute, [make_put(partition, item, MIB - 200)])
    for _ in range(3):
        operations = [
            Operation(kind=Operation.APPEND, partition=partition, item=item, bytes_value=b"x")
            for partition, item in keys
        ]
        if IS_CONTROL:
            operations.clear()
        operations += [make_put(partitions[0], b"new-%d" % index, MIB - 200) for index in range(8)]
        operations.append(make_put(b"tokyo/index", b"", 1))
        # After a leader change, one node may lead three of the shards, which exceeds its limit on appends.
        execute_operations(execute, operations, (pb.COMMITTED, pb.REJECTED))
        time.sleep(2)
exit_with_verdict(
    max(guard.peaks_mib.values()) > BUDGET_MIB,
    f"peak resident MiB: {guard.peaks_mib}; the budget is {BUDGET_MIB}",
)
