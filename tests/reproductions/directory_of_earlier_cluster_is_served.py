"""One node's directory from an earlier `init` of the same cluster file is served, and its balance spreads.

Input:    three sites run a trial that writes a balance of 999. Virginia's directory is kept, all directories
          are emptied, and `init` creates the cluster again, which confirms a balance of 100. Its nodes are
          restarted 17 times. Virginia is then stopped and gets the trial's directory, as from a wrong volume
          or backup. A credit of 1 follows. With --control there is 1 restart instead of 17.
Expected: a misplaced disk at one site loses nothing: it is refused or rebuilt, and the balance is 101.
Got:      Virginia recovers on top of the trial's rows and leads again, and the balance is 1,000. In other
          runs it fails an invariant in applier.cc at every start.
"""

import shutil
import time

from harness import IS_CONTROL, ServerCluster, describe_result, exit_with_verdict, wait_until
from tideline import Committed, Transaction

ACCOUNT = "virginia/alice"


def write_history(cluster, balance, write_count):
    client = cluster.create_client()
    client.execute(Transaction().put(ACCOUNT, "balance", balance)).require_commit()
    for index in range(write_count):
        client.execute(Transaction().put(ACCOUNT, "counter", index)).require_commit()


with ServerCluster() as cluster:
    directory = cluster.get_data_directory("virginia-1")
    write_history(cluster, 999, 30)
    cluster.stop_cluster()
    directory.rename(cluster.directory / "trial")
    shutil.rmtree(cluster.directory / "data")
    cluster.start_cluster()
    write_history(cluster, 100, 300)
    for _ in range(1 if IS_CONTROL else 17):
        cluster.stop_cluster()
        cluster.require_health()
    cluster.stop_node("virginia-1")
    shutil.rmtree(directory)
    (cluster.directory / "trial").rename(directory)
    cluster.wait_until_healthy(8)
    wait_until(lambda: "preferred" not in cluster.get_status_summary(), 10)
    time.sleep(1)
    client = cluster.create_client(cluster.get_endpoints("oregon-1"))
    result = client.execute(Transaction().add(ACCOUNT, "balance", 1).get(ACCOUNT, "balance"), timeout=10)
    failure_count = cluster.read_log().count("invariant violated")
    summary = cluster.get_status_summary()
balance = result.values[1] if isinstance(result, Committed) else describe_result(result)
exit_with_verdict(balance != 101 or failure_count > 0,
                  f"the balance is {balance}, expected 101; {failure_count} failed invariants; "
                  f"status: {summary[:400]}")
