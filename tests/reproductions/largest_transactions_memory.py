"""The largest writes and reads together take a node beyond a memory budget of 256 MiB.

Input:    five nodes with that budget, 64 shards, eight workers and four front-end threads. For up to 120 s,
          20 streams each send two writes, which put 8 MiB over eight partitions and append to 16 MiB. Another
          20 each send eight reads of 8 MiB, again and again, through all nodes. The values are
          incompressible. With --control they have 1 KiB instead of 1 MiB, for 15 s.
Expected: no node's resident memory exceeds the budget.
Got:      more than the budget, because each stage of a node admits one of the largest transactions.
"""

import os
import random
import threading
import time

import grpc

from harness import IS_CONTROL, MIB, SITES, Cluster, exit_with_verdict
from stress_grpc import MemoryGuard, Operation, make_execute_method, open_channel, pb, require_commit

BUDGET_MIB = 256
ROW_COUNT = 8
CLIENT_COUNT = 20
VALUES = [os.urandom(1024 if IS_CONTROL else MIB - 1024) for _ in range(ROW_COUNT)]
READ_PARTITIONS = [b"virginia/read-%d" % index for index in range(8)]


def list_appended_keys(site):
    return [{"partition": f"{site}/documents".encode(), "item": b"%d" % row} for row in range(2 * ROW_COUNT)]


def make_write(partitions, appended_keys=()):
    return pb.Transaction(
        request_id=os.urandom(16),
        operations=[
            Operation(kind=Operation.PUT, partition=partition, item=b"%d" % row, bytes_value=VALUES[row])
            for row, partition in enumerate(partitions)
        ]
        + [Operation(kind=Operation.APPEND, bytes_value=b"x", **key) for key in appended_keys],
    )


def make_write_batches(client_index):
    partitions = [b"write-%d-%d" % (client_index, row) for row in range(ROW_COUNT)]
    appended_keys = list_appended_keys(SITES[client_index % len(SITES)])
    writes = [make_write(partitions, appended_keys) for _ in range(2)]
    return [pb.ExecuteBatch(transactions=[write]).SerializeToString() for write in writes]


def make_read_batches(client_index):
    return [
        pb.ExecuteBatch(
            transactions=[
                pb.Transaction(
                    operations=[
                        Operation(kind=Operation.GET, partition=partition, item=b"%d" % row)
                        for row in range(ROW_COUNT)
                    ]
                )
                for partition in READ_PARTITIONS
            ]
        ).SerializeToString()
    ]


def run_client(channel, make_batches, client_index, should_stop):
    open_stream = channel.stream_stream("/tideline.v1.Tideline/ExecuteStream")
    while not should_stop():
        try:
            for _ in open_stream(iter(make_batches(client_index)), timeout=20):
                pass
        except grpc.RpcError:
            pass
        time.sleep(random.uniform(0.05, 0.2))


with Cluster(
    memory=f"{BUDGET_MIB}MiB", workers=8, frontends=4, shards=64, round_trip_scale=0.1, log_retention="256MiB"
) as cluster, MemoryGuard(cluster) as guard:
    execute = make_execute_method(open_channel(cluster))
    for partition in READ_PARTITIONS:
        require_commit(execute, make_write([partition] * ROW_COUNT))
    for key in (key for site in SITES for key in list_appended_keys(site)):
        put = Operation(kind=Operation.PUT, bytes_value=VALUES[0], **key)
        require_commit(execute, pb.Transaction(request_id=os.urandom(16), operations=[put]))
    start_time = time.monotonic()

    def should_stop():
        is_over_budget = max(guard.peaks_mib.values()) > BUDGET_MIB
        return is_over_budget or time.monotonic() - start_time > (15 if IS_CONTROL else 120)

    nodes = list(cluster.nodes)
    threads = [
        threading.Thread(
            target=run_client,
            daemon=True,
            args=(open_channel(cluster, nodes[index % len(nodes)]), make_batches, index, should_stop),
        )
        for index in range(CLIENT_COUNT)
        for make_batches in (make_write_batches, make_read_batches)
    ]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join(max(0, start_time + 145 - time.monotonic()))
    duration = time.monotonic() - start_time
exit_with_verdict(
    max(guard.peaks_mib.values()) > BUDGET_MIB,
    f"peak resident MiB after {duration:.0f} s: {guard.peaks_mib}; the budget is {BUDGET_MIB}",
)
