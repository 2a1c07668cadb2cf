"""A transact retry that reads a partition with its committed id stores a rejection under that id.

Input:    A payment without id_partition empties the wallet. The retry is a transact call with the same id
          and the order as id_partition. Its body reads the wallet and raises for lack of funds. With
          --control the wallet has funds for a second payment.
Expected: an id conflict with the commit: "a retry finds a confirmed id in any partition that it reads"
          (docs/api.md).
Got:      the exception. A look-up is Rejected in the order and Committed in the wallet.
"""

from harness import IS_CONTROL, Cluster, describe_result, exit_with_verdict
from tideline import Rejected, Transaction


class InsufficientFundsError(Exception):
    pass


def pay_shop(transaction):
    if transaction.get("wallet", "balance") < 10:
        raise InsufficientFundsError
    transaction.add("wallet", "balance", -10)
    transaction.add("shop", "balance", 10)


with Cluster(shards=5, memory="256MiB") as cluster:
    client = cluster.create_client()
    client.execute(Transaction().put("wallet", "balance", 20 if IS_CONTROL else 10)).require_commit()
    payment = Transaction().add("wallet", "balance", -10, min=0).add("shop", "balance", 10)
    client.execute(payment, request_id="order-1").require_commit()
    try:
        outcome = describe_result(client.transact(pay_shop, request_id="order-1", id_partition="order"))
    except InsufficientFundsError:
        outcome = "InsufficientFundsError"
    stored = {name: client.look_up(partition=name, request_id="order-1") for name in ("order", "wallet")}
exit_with_verdict(
    isinstance(stored["order"], Rejected),
    f"the retry is {outcome}; look-ups: "
    + ", ".join(f"{name}: {describe_result(result)}" for name, result in stored.items()),
)
