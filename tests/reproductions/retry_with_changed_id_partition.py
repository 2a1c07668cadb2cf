"""A retry from another wallet pays twice if each send names its wallet as id_partition.

Input:    Alice pays the shop from her wallet, with the credit first. The retry has the same id, starts with a
          debit of her card, and names the card as id_partition. With --control it keeps id_partition.
Expected: an id conflict, because the retry credits the shop, whose partition stores the id.
Got:      the retry commits. It equals the request of another payer with the same id.
"""

from harness import IS_CONTROL, Cluster, describe_result, exit_with_verdict
from tideline import Transaction

with Cluster(shards=5, memory="256MiB") as cluster:
    client = cluster.create_client()
    payment = Transaction().add("shop", "balance", 10).add("wallet", "balance", -10)
    client.execute(payment, request_id="order-1", id_partition="wallet").require_commit()
    retry = Transaction().add("card", "balance", -10).add("shop", "balance", 10)
    result = client.execute(retry, request_id="order-1", id_partition="wallet" if IS_CONTROL else "card")
    balance = client.execute(Transaction().get("shop", "balance")).require_commit().values[0]
exit_with_verdict(balance != 10, f"the retry is {describe_result(result)}, and the balance is {balance}")
