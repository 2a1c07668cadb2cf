"""After a pause of all nodes, some shards stay without a leader for as long again as the pause lasted.

Input:    five sites with the default round trips. All nodes are paused for 20 s (SIGSTOP, as when their
          virtual machines are frozen) and resumed, up to five times. With --control, all nodes are cut off
          for 20 s instead.
Expected: every shard confirms within a few seconds after the nodes run again.
Got:      in most rounds, the shards of one or two sites confirm only after another 20 s. With --control,
          within 2 s.
"""

import os
import time

from harness import IS_CONTROL, SITES, Cluster, exit_with_verdict
from replication_common import find_shard_partitions, measure_outages

PAUSE_SECONDS = int(os.environ.get("PAUSE_SECONDS", 20))
MAX_OUTAGE_SECONDS = 8

slow_shards = {}
with Cluster(round_trip_scale=1, memory="512MiB", shards=20) as cluster:
    client = cluster.create_client()
    partitions = find_shard_partitions(client, SITES, 20)
    for round_index in range(5):
        cluster.inject_fault(*(("cut", "all") if IS_CONTROL else ("pause", "all")))
        time.sleep(PAUSE_SECONDS)
        cluster.inject_fault(*(("heal",) if IS_CONTROL else ("resume", "all")))
        outages = measure_outages(client, partitions, 2 * PAUSE_SECONDS)
        print(f"round {round_index}: seconds until the first commit, by shard: {outages}")
        slow_shards = {
            shard: seconds
            for shard, seconds in outages.items()
            if seconds is None or seconds > MAX_OUTAGE_SECONDS
        }
        if slow_shards:
            break
        cluster.require_health()
        time.sleep(2)
exit_with_verdict(
    bool(slow_shards),
    (
        f"shards without a commit for over {MAX_OUTAGE_SECONDS} s after a fault of "
        f"{PAUSE_SECONDS} s had ended (shard: seconds): {slow_shards}"
    ),
)
