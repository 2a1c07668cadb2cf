"""After a restore of the whole cluster, one shard directory from before that restore erases later commits.

Input:    three sites and one shard are stopped and copied (balance 1,000). The cluster runs on for three
          starts, credits 50 and writes checkpoints. All nodes are then stopped and set back to the copies, as
          docs/operations.md describes, and confirm a credit of 5,000. Virginia is killed, gets its shard
          directory from before the restore, as from the last backup of that volume, and starts.
          With --control Virginia keeps its shard directory.
Expected: a restored or misplaced file at one site loses nothing: the balance is 6,000.
Got:      Virginia's checkpoint has a later term, so it takes the shard. The balance is 1,050, and
          `status` is healthy.
"""

import shutil
import time

from harness import IS_CONTROL, ServerCluster, SetupError, describe_result, exit_with_verdict
from storage_common import write_random_rows
from tideline import Committed, Transaction

ACCOUNT = "virginia/alice"

with ServerCluster(shard_count=1, memory_budget="128MiB", log_retention="1MiB") as cluster:
    data_directory, backup = cluster.directory / "data", cluster.directory / "backup"
    store = cluster.get_data_directory("virginia-1") / "data" / "shard-0"
    client = cluster.create_client()
    client.execute(Transaction().put(ACCOUNT, "balance", 1000)).require_commit()
    cluster.stop_cluster()
    shutil.copytree(data_directory, backup)
    for _ in range(3):
        cluster.stop_cluster()
        cluster.require_health()
    client.execute(Transaction().add(ACCOUNT, "balance", 50)).require_commit()
    write_random_rows(client, range(300), max_in_flight=2)
    cluster.stop_cluster()
    if not (store / "manifest").exists():
        raise SetupError("Virginia has no checkpoint")
    store.rename(cluster.directory / "discarded")
    shutil.rmtree(data_directory)
    backup.rename(data_directory)
    cluster.require_health()
    client.execute(Transaction().add(ACCOUNT, "balance", 5000)).require_commit()
    cluster.processes["virginia-1"].kill()
    cluster.processes["virginia-1"].wait()
    if not IS_CONTROL:
        shutil.rmtree(store)
        (cluster.directory / "discarded").rename(store)
    cluster.wait_until_healthy(8)
    time.sleep(2)
    result = client.execute(Transaction().get(ACCOUNT, "balance"), timeout=5)
    summary = cluster.get_status_summary()
balance = result.values[0] if isinstance(result, Committed) else describe_result(result)
exit_with_verdict(balance != 6000, f"the balance is {balance}, expected 6000; status: {summary[:400]}")
