"""A shard with one empty and one restored disk elects a leader without a confirmed payment.

Input:    three sites. Frankfurt is killed, and Virginia's directory is copied while its process is paused.
          Virginia and Oregon confirm a credit of 50 on 100. Both are killed. Oregon's disk is replaced with
          `rebuild`, Virginia's is restored from the copy, and all three start. With --control Virginia keeps
          its disk.
Expected: "A shard that has lost two of its three disks stays unavailable rather than forget confirmed data"
          (docs/operations.md): a read fails or returns 150.
Got:      a strict read returns 100, and `status` is healthy. On 2334fa5, Virginia waits and the read fails.
"""

import shutil
import signal
import time

from harness import IS_CONTROL, ServerCluster, describe_result, exit_with_verdict
from tideline import Committed, Transaction

ACCOUNT = "virginia/alice"


def kill_node(cluster, node):
    cluster.processes[node].kill()
    cluster.processes[node].wait()


with ServerCluster() as cluster:
    client = cluster.create_client()
    client.execute(Transaction().put(ACCOUNT, "balance", 100)).require_commit()
    kill_node(cluster, "frankfurt-1")
    directory, backup = cluster.get_data_directory("virginia-1"), cluster.directory / "backup"
    cluster.processes["virginia-1"].send_signal(signal.SIGSTOP)
    time.sleep(0.1)
    shutil.copytree(directory, backup)
    cluster.processes["virginia-1"].send_signal(signal.SIGCONT)
    client.execute(Transaction().add(ACCOUNT, "balance", 50)).require_commit()
    time.sleep(2)
    for node in ("virginia-1", "oregon-1"):
        kill_node(cluster, node)
    shutil.rmtree(cluster.get_data_directory("oregon-1"))
    cluster.require_command("rebuild", "--node", "oregon-1")
    if not IS_CONTROL:
        shutil.rmtree(directory)
        shutil.copytree(backup, directory)
    cluster.wait_until_healthy(12)
    result = client.execute(Transaction().get(ACCOUNT, "balance"), timeout=5)
    summary = cluster.get_status_summary()
balance = result.values[0] if isinstance(result, Committed) else describe_result(result)
exit_with_verdict(isinstance(result, Committed) and balance != 150,
                  f"the balance is {balance}, expected 150 or no answer; status: {summary[:400]}")
