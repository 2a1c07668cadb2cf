"""A second retry pays twice, although it keeps the id_partition of one that got an id conflict.

Input:    A payment without id_partition commits. Retry 1 starts with a check of the order, names it as
          id_partition, and is an id conflict. Retry 2 has the same id and id_partition, and pays from a
          card to the shop's second account. With --control retry 1 has its check of the order last.
Expected: an id conflict for a retry "with the same id and id_partition, and any other operations"
          (docs/api.md).
Got:      retry 2 commits. No conflict marker is stored for a send that starts in its id_partition.
"""

from harness import IS_CONTROL, Cluster, describe_result, exit_with_verdict
from tideline import Committed, IdConflict, Transaction

with Cluster(shards=5, memory="256MiB") as cluster:
    client = cluster.create_client()
    payment = Transaction().add("wallet", "balance", -10).add("shop", "balance", 10)
    client.execute(payment, request_id="order-1").require_commit()
    check = Transaction().check_absent("order", "cancelled")
    first_part, second_part = (payment, check) if IS_CONTROL else (check, payment)
    retry = Transaction().extend(first_part).extend(second_part)
    assert isinstance(client.execute(retry, request_id="order-1", id_partition="order"), IdConflict)
    retry = Transaction().extend(check).add("card", "balance", -10).add("shop-cards", "balance", 10)
    result = client.execute(retry, request_id="order-1", id_partition="order")
exit_with_verdict(isinstance(result, Committed), f"the second retry is {describe_result(result)}")
