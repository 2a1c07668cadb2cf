"""One transaction with appends takes an idle node beyond its memory budget.

Input:    five nodes with a budget of 256 MiB and no other load. One transaction at a time, three in all,
          appends one byte to 16 values of just under 1 MiB, reads 8 of them and puts 8 MiB, all within the
          documented limits, and puts one key at another site. With --control the transactions have no appends
          and no reads.
Expected: no node's resident memory exceeds the budget, which "leads one transaction of 8 MiB at a time".
Got:      293 to 342 MiB (125 with --control). The plan reserves copies of 8 MiB, but this transaction writes
          32 MiB.
"""

import os
import time

from harness import IS_CONTROL, MIB, Cluster, SetupError, exit_with_verdict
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
PARTITION = b"virginia/documents"
ITEMS = [b"item-%d" % index for index in range(16)]


def make_put(partition, item, byte_count):
    return Operation(kind=Operation.PUT, partition=partition, item=item, bytes_value=os.urandom(byte_count))


def commit_operations(execute, operations):
    answer = commit_with_retries(execute, pb.Transaction(request_id=os.urandom(16), operations=operations))
    if answer.outcome != pb.COMMITTED:
        raise SetupError(f"a transaction is {describe_answer(answer)}")


with Cluster(memory=f"{BUDGET_MIB}MiB", workers=2, round_trip_scale=1) as cluster, MemoryGuard(
    cluster
) as guard:
    execute = make_execute_method(open_channel(cluster))
    for item in ITEMS:
        commit_operations(execute, [make_put(PARTITION, item, MIB - 200)])
    for _ in range(3):
        operations = [
            Operation(kind=Operation.APPEND, partition=PARTITION, item=item, bytes_value=b"x")
            for item in ITEMS
        ]
        operations += [Operation(kind=Operation.GET, partition=PARTITION, item=item) for item in ITEMS[:8]]
        if IS_CONTROL:
            operations.clear()
        operations += [make_put(PARTITION, b"new-%d" % index, MIB - 200) for index in range(8)]
        commit_operations(execute, operations + [make_put(b"tokyo/index", b"", 1)])
        time.sleep(2)
exit_with_verdict(
    max(guard.peaks_mib.values()) > BUDGET_MIB,
    f"peak resident MiB: {guard.peaks_mib}; the budget is {BUDGET_MIB}",
)
