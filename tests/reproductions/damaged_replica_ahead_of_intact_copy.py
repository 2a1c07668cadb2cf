"""A damaged table stops a shard for good if its replica's log is ahead of the only intact copy.

Input:    three sites and one shard with a checkpoint. Oregon is stopped and misses one deposit. Frankfurt's
          disk is then replaced, and Virginia restarts with a table that lacks its last byte. All
          three nodes run again. With --control Oregon does not miss the deposit.
Expected: the balance is 101: Oregon's store is intact, and Virginia's intact log has the deposit.
Got:      Virginia discards its epochs with its store, and refuses its vote to Oregon, whose log is shorter.
          The shard never has a leader again.
"""

import os
import shutil
import time

from harness import IS_CONTROL, ServerCluster, describe_result, exit_with_verdict
from storage_common import write_random_rows
from tideline import Committed, Transaction

ACCOUNT = "virginia/alice"

with ServerCluster(shard_count=1, log_retention="1MiB") as cluster:
    client = cluster.create_client()
    client.execute(Transaction().put(ACCOUNT, "balance", 100)).require_commit()
    write_random_rows(client, range(192), max_in_flight=4)
    time.sleep(3)
    cluster.require_health()
    if not IS_CONTROL:
        cluster.stop_node("oregon-1")
    client.execute(Transaction().add(ACCOUNT, "balance", 1)).require_commit()
    time.sleep(1)
    cluster.stop_cluster()
    shutil.rmtree(cluster.get_data_directory("frankfurt-1"))
    cluster.require_command("rebuild", "--node", "frankfurt-1")
    tables = cluster.get_data_directory("virginia-1").glob("data/shard-0/*.sst")
    table = max(tables, key=lambda path: path.stat().st_size)
    os.truncate(table, table.stat().st_size - 1)
    cluster.wait_until_healthy(20)
    result = cluster.create_client().execute(Transaction().get(ACCOUNT, "balance"), timeout=5)
    summary = cluster.get_status_summary()
balance = result.values[0] if isinstance(result, Committed) else describe_result(result)
exit_with_verdict(balance != 101, f"the balance is {balance}, expected 101; status: {summary[:400]}")
