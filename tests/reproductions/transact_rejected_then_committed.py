"""A transact call returns another payer's rejection as the outcome of its id, and its repeat then commits.

Input:    Ids count per payer, and both payers pass their own id_partition. Alice's request 7 is rejected.
          Bob's request 7 pays Alice from his balance if that suffices, and otherwise from his card. He
          calls it, receives a deposit, and repeats the call. With --control Alice's request has the id 8.
Expected: both calls have one outcome (docs/clients.md, With a request id).
Got:      Rejected with is_duplicate, then Committed. The rejection is Alice's, and is not stored in Bob's
          id_partition.
"""

from harness import IS_CONTROL, Cluster, describe_result, exit_with_verdict
from tideline import Committed, Rejected, Transaction


def pay_alice(transaction):
    source = "bob" if (transaction.get("bob", "balance") or 0) >= 10 else "bob-card"
    transaction.add(source, "balance", -10)
    transaction.add("alice", "balance", 10)


with Cluster(shards=5, memory="256MiB") as cluster:
    client = cluster.create_client()
    overdraft = Transaction().add("alice", "balance", -99, min=0).add("shop", "balance", 99)
    rejection = client.execute(overdraft, request_id="8" if IS_CONTROL else "7", id_partition="alice")
    assert isinstance(rejection, Rejected)
    first = client.transact(pay_alice, request_id="7", id_partition="bob")
    client.execute(Transaction().add("bob", "balance", 50)).require_commit()
    second = client.transact(pay_alice, request_id="7", id_partition="bob")
    balance = client.execute(Transaction().get("alice", "balance")).require_commit().values[0]
exit_with_verdict(
    isinstance(first, Rejected) and isinstance(second, Committed),
    f"the call is {describe_result(first)}, its repeat is {describe_result(second)}, and Alice has {balance}",
)
