"""A leader whose table writes block keeps its shard and refuses every write, while `status` says healthy.

Input:    three sites. The leader's writes of tables block without an error, while its log still syncs. A
          client writes about 4 MiB/s of new rows to its shard for 40 s.
Expected: the leader hands over as `store_backlogged` (docs/operations.md), so no gap between commits exceeds
          10 s.
Got:      no write commits once the write buffers are full, and `status` exits with 0.
"""

import os
import struct
import time

from harness import IS_CONTROL, exit_with_verdict
from operator_tools import SlowReadCluster
from tideline import Committed, Transaction

WRITE_DELAY_OFFSET = 8
PARTITION = "virginia/account"

with SlowReadCluster() as cluster:
    client = cluster.create_client(cluster.get_endpoints("oregon-1"), timeout=2)
    client.execute(Transaction().put(PARTITION, "balance", 1), timeout=20).require_commit()
    if not IS_CONTROL:
        with open(cluster.directory / "virginia-1.control", "r+b") as control_file:
            control_file.seek(WRITE_DELAY_OFFSET)
            control_file.write(struct.pack("q", -1))
    commit_times = [time.monotonic()]
    while time.monotonic() < commit_times[0] + 40:
        transaction = Transaction()
        for _ in range(16):
            transaction.put(PARTITION, os.urandom(6).hex(), os.urandom(16384))
        if isinstance(client.execute(transaction), Committed):
            commit_times.append(time.monotonic())
        time.sleep(0.05)
    commit_times.append(time.monotonic())
    status = cluster.run_command("status")
gap_seconds = max(later - earlier for earlier, later in zip(commit_times, commit_times[1:]))
exit_with_verdict(
    gap_seconds > 10,
    (
        f"the longest gap between commits is {gap_seconds:.0f} s, expected at most 10; "
        f"status exits with {status.returncode}"
    ),
)
