"""A leader that reaches only one follower and hears only the other keeps its shard, which stops confirming.

Input:    five sites. Datagrams from Virginia to Frankfurt are dropped, and 24 MiB are written to shard 0.
          Then datagrams from Oregon to Virginia are dropped too, and the writes continue at 2 MB/s. Oregon
          and Frankfurt reach each other. With --control, both links are cut in both directions.
Expected: Virginia steps down, and the shard confirms through Oregon and Frankfurt.
Got:      Virginia remains the leader, and after 2 s the shard confirms nothing for the remaining 68 s.
"""

import os
import time

from harness import IS_CONTROL, SITES, Cluster, execute_all, exit_with_verdict
from replication_common import find_shard_partitions
from tideline import Committed, Transaction

DURATION_SECONDS = 70


def make_write(partition, index):
    return Transaction().put(partition, f"document/{index % 64}", os.urandom(100 << 10))


commit_times = []
with Cluster(memory="512MiB") as cluster:
    client = cluster.create_client(cluster.get_endpoints("tokyo-1", "oregon-1", "frankfurt-1"))
    partition = find_shard_partitions(client, SITES, 10)[0]
    flags = [] if IS_CONTROL else ["--one-way"]
    cluster.inject_fault("cut", "virginia", "frankfurt", *flags)
    execute_all(client, (make_write(partition, index) for index in range(240)))
    cluster.inject_fault("cut", "oregon", "virginia", *flags)
    start_time = time.monotonic()
    for index in range(20 * DURATION_SECONDS):
        client.submit(make_write(partition, index), timeout=3).add_done_callback(
            lambda future: isinstance(future.result(), Committed)
            and commit_times.append(time.monotonic() - start_time)
        )
        time.sleep(max(0, start_time + (index + 1) / 20 - time.monotonic()))
    times = [0, *sorted(commit_times), time.monotonic() - start_time]
    gap_seconds, gap_start = max((later - earlier, earlier) for earlier, later in zip(times, times[1:]))
    print(f"status: {cluster.get_status_summary()}")
exit_with_verdict(
    gap_seconds > 25,
    (
        f"the longest interval without a commit began at {gap_start:.0f} s and lasted {gap_seconds:.1f} s "
        f"of {DURATION_SECONDS} s"
    ),
)
