"""A cut-off site serves no local read of several shards that have been short of disk space for a while.

Input:    three nodes. The volume of frankfurt-1 is filled until writes are refused, and stays so for 8 s
          without a snapshot read. Then oregon-1 and frankfurt-1 are paused, and virginia-1, whose disk is
          ample, gets a local read with max_staleness = 6 s. `--control` does not fill the volume.
Expected: a snapshot: "A cut-off site therefore serves until `max_staleness` after that round trip".
Got:      no snapshot, although the copy has every write and its last round trip was under a second ago.
"""

import os
import signal
import time

from harness import IS_CONTROL, exit_with_verdict
from snapshots_common import describe_read
from storage_common import SmallVolumeCluster, enter_mount_namespace
from tideline import SnapshotRead, Transaction

enter_mount_namespace()
with SmallVolumeCluster("frankfurt-1", size_mib=400) as cluster:
    client = cluster.create_client(cluster.get_endpoints("virginia-1"), failover_timeout=60)
    client.execute(Transaction().put("alice", "balance", 1)).require_commit()
    if not IS_CONTROL:
        cluster.fill_volume(free_mib=150)
    time.sleep(8)
    for node in ("oregon-1", "frankfurt-1"):
        os.kill(cluster.get_pid(node), signal.SIGSTOP)
    time.sleep(0.2)
    read = Transaction()
    for index in range(20):
        read.get(f"account-{index}", "balance")
    result = client.read_snapshot(read, max_staleness=6, timeout=4)
exit_with_verdict(not isinstance(result, SnapshotRead), f"the local read is {describe_read(result)}")
