"""A follower whose snapshot transfer outlasts the leader's log needs one snapshot after another.

Input:    five sites, log_retention 2 MiB, 4 MB/s from Virginia to Frankfurt. Shard 0 has 32 MiB of rows,
          which a client keeps overwriting at 2 MB/s, half of that link. The link is cut for 10 s. With
          --control, log_retention is 2 GiB.
Expected: Frankfurt catches up within 100 s; the 20 MB that it missed take about 15 s of the link's spare
          capacity.
Got:      Frankfurt installs a snapshot, needs another, and is still behind after 100 s. With --control it
          takes 16 s.
"""

import os
import re
import threading
import time

from harness import IS_CONTROL, SITES, Cluster, execute_all, exit_with_verdict, wait_until
from replication_common import find_shard_partitions, get_epoch_lag, limit_bandwidth
from tideline import Transaction

ROW_COUNT = 320
ROW_BYTES = 100 << 10


def make_write(partition, index):
    return Transaction().put(partition, f"document/{index * 7 % ROW_COUNT}", os.urandom(ROW_BYTES))


def overwrite_rows(client, partition, stop_event):
    for index in range(4000):
        if stop_event.wait(0.05):
            return
        client.submit(make_write(partition, index), timeout=3)


with Cluster(memory="512MiB", log_retention="2GiB" if IS_CONTROL else "2MiB") as cluster:
    client = cluster.create_client(cluster.get_endpoints("virginia-1"))
    partition = find_shard_partitions(client, SITES, 10)[0]
    execute_all(client, (make_write(partition, index) for index in range(ROW_COUNT)))
    limit_bandwidth(cluster, "virginia", "frankfurt", 4_000_000)
    stop_event = threading.Event()
    writer = threading.Thread(target=overwrite_rows, args=(client, partition, stop_event), daemon=True)
    writer.start()
    cluster.inject_fault("cut", "virginia", "frankfurt")
    time.sleep(10)
    # `degrade` replaces the cut, and keeps the bandwidth limit.
    cluster.inject_fault("degrade", "virginia", "frankfurt", "--delay", "1ms")
    start_time = time.monotonic()
    has_caught_up = wait_until(lambda: get_epoch_lag(cluster, 0, "frankfurt-1") <= 10, 100, 1)
    elapsed_seconds = time.monotonic() - start_time
    stop_event.set()
    writer.join()
    snapshot_count = len(re.findall(r'"installed a snapshot" shard=0\b', cluster.read_log("frankfurt-1")))
exit_with_verdict(
    not has_caught_up,
    (
        f"frankfurt-1 {'caught up' if has_caught_up else 'is still behind'} after "
        f"{elapsed_seconds:.0f} s and {snapshot_count} snapshots of shard 0"
    ),
)
