"""An id conflict stores another payer's commit in the sender's own partition.

Input:    Alice and Bob both use the id "1" at one shop, each with their own partition as `id_partition`. Both
          start with the shop's credit, so Bob gets an id conflict. Bob looks the id up in his partition, and
          then starts in his partition, as docs/api.md advises. With --control he omits the conflicting send.
Expected: an id conflict has no effect (I4). The look-up finds nothing, and the corrected payment commits.
Got:      the look-up returns Committed although Bob has paid nothing, and the corrected payment is an id
          conflict for ever. Gateway::settle_send also starts the copy for kIdConflict.
"""

from harness import IS_CONTROL, Cluster, describe_result, exit_with_verdict
from tideline import Committed, Transaction

ALICE, BOB, SHOP = "virginia/alice", "tokyo/bob", "frankfurt/shop"

with Cluster(shards=5, memory="256MiB") as cluster:
    client = cluster.create_client()
    payment = Transaction().add(SHOP, "balance", 10).add(ALICE, "balance", -10)
    client.execute(payment, request_id="1", id_partition=ALICE).require_commit()
    if not IS_CONTROL:
        payment = Transaction().add(SHOP, "balance", 7).add(BOB, "balance", -7)
        print(describe_result(client.execute(payment, request_id="1", id_partition=BOB)))
    stored = client.look_up(BOB, "1")
    payment = Transaction().add(BOB, "balance", -7).add(SHOP, "balance", 7)
    corrected = client.execute(payment, request_id="1", id_partition=BOB)
    balance = client.execute(Transaction().get(BOB, "balance")).require_commit().values[0]
exit_with_verdict(
    isinstance(stored, Committed) or not isinstance(corrected, Committed),
    f"the look-up is {describe_result(stored)}, the corrected payment is {describe_result(corrected)}, "
    f"and Bob's balance is {balance}",
)
