"""A local read of a healthy partition fails for as long as a write of another partition is unconfirmed.

Input:    partitions A and B are on one healthy shard in Virginia. Tokyo's shard loses both followers just
          before it decides a transaction that puts a key of A and a key in Tokyo, so that transaction stays
          unconfirmed. A second transaction puts the same key of A and a key of B, and is confirmed. B is then
          read locally in Virginia, with the token of that transaction and without a token.
Expected: both reads succeed: B has no undecided or unconfirmed write, and all copies of its shard are up. "A
          local read waits only for the undecided and unconfirmed writes of its own partitions."
Got:      they abort with token_timeout and too_stale on all three copies until Tokyo's shard is back, while a
          strict read of B returns the value at once.
"""

import time

from harness import IS_CONTROL, Cluster, SetupError, exit_with_verdict
from snapshots_common import describe_read, find_partition
from tideline import SnapshotRead, Transaction


with Cluster(memory="256MiB", round_trip_scale=1) as cluster:
    client = cluster.create_client(cluster.get_endpoints("virginia-1"))
    partition_a, shard = find_partition(client, "virginia/a-")
    partition_b, _ = find_partition(client, "virginia/b-", shard=shard)
    time.sleep(2)
    # Tokyo's shard has its copies in Tokyo, Singapore and Oregon. Virginia's keeps Virginia, Oregon and
    # Frankfurt.
    cluster.inject_fault("kill", "singapore")
    cluster.inject_fault("cut", "tokyo", "oregon")
    first_future = client.submit(
        Transaction().put(partition_a, "state", 1).put("tokyo/c", "state", 1), timeout=1
    )
    time.sleep(0.05)
    # In the control run, the second transaction puts another key of A.
    second_transaction = (
        Transaction().put(partition_a, "other" if IS_CONTROL else "state", 2).put(partition_b, "state", 2)
    )
    second_result = client.execute(second_transaction, timeout=3).require_commit()
    print(f"first transaction: {describe_read(first_future.result())}; second: Committed")
    cluster.inject_fault("kill", "tokyo")
    time.sleep(3)
    read = Transaction().get(partition_b, "state")
    if client.execute(read).require_commit().values[0] != 2:
        raise SetupError("the strict read of B lacks the second transaction")
    results = {
        "with token": client.read_snapshot(read, token=second_result.token, max_staleness=600, timeout=10),
        "without token": client.read_snapshot(read, timeout=10),
    }
outcomes = {name: describe_read(result) for name, result in results.items()}
exit_with_verdict(
    not all(isinstance(result, SnapshotRead) for result in results.values()),
    f"a strict read of B succeeds; local reads of B: {outcomes}",
)
