"""On a link with 10% random loss, a follower that has fallen behind once never catches up.

Input:    five sites with the default round trips, and 10% loss between Virginia and Frankfurt. One shard
          takes 1 MB/s of writes. That link is cut for 5 s and then has its 10% loss again. 45 s later, Oregon
          crashes, and the writes go on. With --control, the link is not cut.
Expected: Frankfurt catches up on 5 MB within seconds, since only loss above 15% counts as congestion. After
          the crash, the shard confirms through Frankfurt.
Got:      Frankfurt falls further behind, and after the crash the shard confirms nothing. With --control it
          keeps confirming.
"""

import os
import threading
import time

from harness import IS_CONTROL, SITES, Cluster, exit_with_verdict
from replication_common import find_shard_partitions, get_epoch_lag, measure_outages
from tideline import Transaction

LOSS_PERCENT = os.environ.get("LOSS_PERCENT", "10")
TIMEOUT_SECONDS = 60


def write_rows(client, partition, stop_event):
    for index in range(4000):
        if stop_event.wait(0.05):
            return
        client.submit(Transaction().put(partition, f"document/{index % 64}", os.urandom(50_000)), timeout=3)


with Cluster(round_trip_scale=1) as cluster:
    client = cluster.create_client(cluster.get_endpoints("virginia-1"))
    partition = find_shard_partitions(client, SITES, 10)[0]
    cluster.inject_fault("degrade", "virginia", "frankfurt", "--loss", LOSS_PERCENT)
    stop_event = threading.Event()
    writer = threading.Thread(target=write_rows, args=(client, partition, stop_event), daemon=True)
    writer.start()
    time.sleep(3)
    if not IS_CONTROL:
        cluster.inject_fault("cut", "virginia", "frankfurt")
    time.sleep(5)
    cluster.inject_fault("degrade", "virginia", "frankfurt", "--loss", LOSS_PERCENT)
    lags = []
    for _ in range(9):
        time.sleep(5)
        lags.append(get_epoch_lag(cluster, 0, "frankfurt-1"))
    print(f"epochs that frankfurt-1 lacks, every 5 s: {lags}")
    print(f"status: {cluster.get_status_summary()}")
    cluster.inject_fault("kill", "oregon-1")
    outage_seconds = measure_outages(client, {0: partition}, TIMEOUT_SECONDS)[0]
    stop_event.set()
    writer.join()
    print(f"status: {cluster.get_status_summary()}")
exit_with_verdict(
    outage_seconds is None or outage_seconds > 10,
    (
        f"frankfurt-1 lacked {lags[-1]} epochs after 45 s; the first commit after the crash of oregon-1 came"
        f" after {outage_seconds if outage_seconds is not None else f'more than {TIMEOUT_SECONDS}'} s"
    ),
)
