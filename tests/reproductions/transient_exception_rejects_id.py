"""A transient exception in the body of `transact` rejects its request id for good.

Input:    a body raises an error of its own type once, and the call is repeated under the same id. With
          --control it raises ConnectionError.
Expected: the repeat commits.
Got:      Rejected with CHECK_FAILED. The library cannot tell that error from a declined payment.
"""

import contextlib

from harness import IS_CONTROL, Cluster, describe_result, exit_with_verdict
from tideline import Committed

PAYER = "virginia/alice"
exceptions = [(ConnectionError if IS_CONTROL else RuntimeError)("the rate service answered with 503")]


def pay_order(transaction):
    if exceptions:
        raise exceptions.pop()
    transaction.add(PAYER, "balance", -10)


with Cluster(shards=5, memory="256MiB") as cluster:
    client = cluster.create_client()
    with contextlib.suppress(RuntimeError):
        client.transact(pay_order, request_id="order", id_partition=PAYER)
    repeat = client.transact(pay_order, request_id="order", id_partition=PAYER)
exit_with_verdict(not isinstance(repeat, Committed), f"the repeat is {describe_result(repeat)}")
