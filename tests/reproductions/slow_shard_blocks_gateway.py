"""Reads of one slow shard get the requests to all healthy shards refused.

Input:    a budget of 256 MiB. Shard 0 is on three nodes of its own, and the round trips among them take 2 s
          longer, as in `tideline bench --fault slow-shard`. 16 streams to virginia-1 read a value of 4,000
          bytes on that shard, 8,000 times a second in all. Another client writes to a healthy shard through
          virginia-1, 50 times a second. With --control the shard is not slow.
Expected: every write commits: "a slow or failed shard delays only the transactions that touch it".
Got:      152 of 413 writes are ABORTED as request_memory. The reads that await the slow shard fill the front
          end's window of small requests and results, which all shards share without a limit for each.
"""

import collections
import itertools
import os
import queue
import threading
import time

import grpc

from harness import IS_CONTROL, Cluster, SetupError, exit_with_verdict
from stress_grpc import Operation, commit_with_retries, describe_answer, make_execute_method, open_channel, pb

STREAM_COUNT = 16
READS_PER_SECOND = 8000
BATCH_SIZE = 10


def make_put(partition, value):
    put = Operation(kind=Operation.PUT, partition=partition, item=b"profile", bytes_value=value)
    return pb.Transaction(request_id=os.urandom(16), operations=[put])


def discard_answers(call):
    try:
        for _ in call:
            pass
    except grpc.RpcError:
        pass


def send_reads(queues, batch, deadline):
    start_time = time.monotonic()
    for index in itertools.count():
        if time.monotonic() > deadline:
            return
        time.sleep(max(0, start_time + index * BATCH_SIZE / READS_PER_SECOND - time.monotonic()))
        queues[index % STREAM_COUNT].put(batch)


with Cluster(memory="256MiB", frontends=1, isolated_shard=0) as cluster:
    execute = make_execute_method(open_channel(cluster))
    by_shard = {
        int.from_bytes(
            commit_with_retries(execute, make_put(name, os.urandom(4000))).stamp[8:10], "big"
        ): name
        for name in (b"virginia/%d" % index for index in range(12))
    }
    if set(by_shard) != {0, 5}:
        raise SetupError(f"the partitions are on the shards {set(by_shard)}, expected 0 and 5")
    isolated_nodes = [node for node in cluster.nodes if cluster.nodes[node].get("dedicated")]
    if not IS_CONTROL:
        for source, target in itertools.combinations(isolated_nodes, 2):
            cluster.inject_fault("degrade", source, target, "--delay", "1s")
    time.sleep(8)
    get = Operation(kind=Operation.GET, partition=by_shard[0], item=b"profile")
    batch = pb.ExecuteBatch(transactions=[pb.Transaction(operations=[get], final_only=True)] * BATCH_SIZE)
    queues = [queue.Queue() for _ in range(STREAM_COUNT)]
    open_stream = open_channel(cluster).stream_stream("/tideline.v1.Tideline/ExecuteStream")
    calls = [open_stream(iter(batches.get, None), timeout=60) for batches in queues]
    deadline = time.monotonic() + 12
    for call in calls:
        threading.Thread(target=discard_answers, args=(call,), daemon=True).start()
    threading.Thread(
        target=send_reads, args=(queues, batch.SerializeToString(), deadline), daemon=True
    ).start()
    answer_counts = collections.Counter()
    while time.monotonic() < deadline:
        answer_counts[describe_answer(execute(make_put(by_shard[5], b"x"), timeout=20))] += 1
        time.sleep(0.02)
    for batches, call in zip(queues, calls):
        batches.put(None)
        call.cancel()
exit_with_verdict(
    answer_counts["COMMITTED"] < 0.95 * answer_counts.total(),
    f"writes to the healthy shard: {dict(answer_counts)}",
)
