"""A retry that adds id_partition and starts in it pays twice, although it writes partitions with its id.

Input:    Alice pays the shop under an id, without id_partition. The retry has the same id and adds, starts
          with a check of the order, and names the order as id_partition. With --control it names none.
Expected: an id conflict: an id is applied at most once among the sends that touch a partition that stores it.
Got:      the retry commits. A send with id_partition checks only that and its first partition.
"""

from harness import IS_CONTROL, Cluster, describe_result, exit_with_verdict
from tideline import Transaction

with Cluster(shards=5, memory="256MiB") as cluster:
    client = cluster.create_client()
    payment = Transaction().add("alice", "balance", -10).add("shop", "balance", 10)
    client.execute(payment, request_id="order-1").require_commit()
    retry = Transaction().check_absent("order/1", "cancelled").extend(payment)
    result = client.execute(retry, request_id="order-1", id_partition=None if IS_CONTROL else "order/1")
    balance = client.execute(Transaction().get("alice", "balance")).require_commit().values[0]
exit_with_verdict(balance != -10, f"the retry is {describe_result(result)}, and the balance is {balance}")
