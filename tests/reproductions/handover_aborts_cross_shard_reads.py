"""A handover aborts strict reads of two regions, without any lock conflict or slow disk.

Input:    at real round trips, a client in Virginia reads one random account of Virginia and one of another
          site, 150 times a second. `tideline move-leader` moves Virginia's two shards away and back, in 16
          moves. With --control the client adds to the same accounts instead of reading them.
Expected: "a handover aborts nothing" (docs/architecture.md, "Handovers").
Got:      some reads are ABORTED with the cause vote_timeout, within 0.5 s, although that timeout is 3 s.
"""

import random
import time

from commit_grpc import Node, OpenLoop, Operation, api, count_outcomes
from harness import IS_CONTROL, SITES, Cluster, exit_with_verdict

FIELDS = {"kind": Operation.ADD, "amount": 1} if IS_CONTROL else {"kind": Operation.GET}


def make_transaction(index):
    return api.Transaction(
        request_id=b"%d" % index,
        operations=[
            Operation(
                partition=f"{site}/account-{random.randrange(10**6)}".encode(), item=b"balance", **FIELDS
            )
            for site in ("virginia", random.choice(SITES[1:]))
        ],
    )


with Cluster(memory="512MiB", round_trip_scale=1) as cluster:
    node = Node(cluster.get_endpoints("virginia-1")[0])
    shards = node.describe_cluster().shards
    time.sleep(2)
    with OpenLoop(node, make_transaction, 150) as load:
        for replica_index in (1, 0, 2, 0) * 2:
            for shard in (0, 5):
                time.sleep(1)
                cluster.require_command("move-leader", str(shard), shards[shard].replicas[replica_index])
        time.sleep(1)

print(count_outcomes(load.sends))
latencies = [
    send.latency
    for send in load.sends
    if send.final is not None and send.final.cause == api.CAUSE_VOTE_TIMEOUT and send.latency < 2
]
exit_with_verdict(
    bool(latencies),
    (
        f"{len(latencies)} of {len(load.sends)} sends were aborted as vote_timeout within "
        f"{max(latencies, default=0):.1f} s; expected 0"
    ),
)
