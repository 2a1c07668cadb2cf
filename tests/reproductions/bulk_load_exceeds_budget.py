"""A bulk load of small rows takes a node beyond its memory budget.

Input:    five nodes with a budget of 256 MiB and no fault. For 15 s, one loader at each site opens accounts
          in Virginia's shards: transactions of 20,000 puts of an integer (750 KB), at most 16 in flight for
          each loader. With --control a transaction has the same size in 20 puts.
Expected: no node's resident memory exceeds the budget.
Got:      268 to 291 MiB on the leader (146 with --control). The pools count about 40 bytes for a row, but its
          key, partition, write and lock objects take many times that.
"""

import collections
import os
import threading
import time

from harness import IS_CONTROL, Cluster, SetupError, exit_with_verdict
from stress_grpc import MemoryGuard, Operation, Stream, describe_answer, open_channel, pb

BUDGET_MIB = 256
PLACEHOLDER = b"@@@@@@"
if IS_CONTROL:
    values = [{"bytes_value": os.urandom(37_500)} for _ in range(20)]
else:
    values = [{"integer_value": 1}] * 20_000
operations = [
    Operation(
        kind=Operation.PUT, partition=b"virginia/%s-%d" % (PLACEHOLDER, index), item=b"balance", **value
    )
    for index, value in enumerate(values)
]
template = pb.ExecuteBatch(
    transactions=[pb.Transaction(request_id=PLACEHOLDER, operations=operations, final_only=True)]
).SerializeToString()
answer_counts = collections.Counter()


def run_loader(cluster, node, first_number):
    window = threading.Semaphore(16)

    def count_answer(answer):
        answer_counts[describe_answer(answer)] += 1
        window.release()

    stream = Stream(open_channel(cluster, node), count_answer)
    number, deadline = first_number, time.monotonic() + 15
    while time.monotonic() < deadline:
        if window.acquire(timeout=0.5):
            number += 1
            stream.batches.put(template.replace(PLACEHOLDER, b"%06d" % number))
            time.sleep(0.05)
    stream.close_stream(5)


with Cluster(memory=f"{BUDGET_MIB}MiB", workers=2, shards=64, round_trip_scale=1) as cluster, MemoryGuard(
    cluster
) as guard:
    threads = [
        threading.Thread(target=run_loader, args=(cluster, node, index * 100_000))
        for index, node in enumerate(cluster.nodes)
    ]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
print(dict(answer_counts))
if not answer_counts["COMMITTED"]:
    raise SetupError("no transaction committed")
exit_with_verdict(
    max(guard.peaks_mib.values()) > BUDGET_MIB,
    f"peak resident MiB: {guard.peaks_mib}; the budget is {BUDGET_MIB}",
)
