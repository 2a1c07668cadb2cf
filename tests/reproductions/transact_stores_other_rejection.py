"""`transact` reports one rejection, and stores another under its request id.

Input:    a body reads the fee of an empty wallet, and debits it, under a request id. Another client changes
          the fee about ten times a second. With --control the fee stays.
Expected: the look-up of each id has the rejection that the call reported (C24, C25).
Got:      the call reports BELOW_MIN, and the id has CHECK_FAILED, which a repeat of the call also returns.
"""

import collections
import itertools
import sys
import time

from harness import Cluster, LatencyProbe, SetupError, describe_result, exit_with_verdict
from tideline import Rejected, Transaction

WALLET = "virginia/wallet"


def pay_current_fee(transaction):
    transaction.add(WALLET, "balance", -transaction.get(WALLET, "fee"), min=0)


def make_fee_update(index):
    return Transaction().put(WALLET, "fee", 1 if "--control" in sys.argv else 1 + index)


with Cluster(memory="256MiB") as cluster:
    client = cluster.create_client(cluster.get_endpoints("virginia-1"))
    client.execute(make_fee_update(0)).require_commit()
    payer = cluster.create_client(cluster.get_endpoints("virginia-1"))
    outcomes, deadline = collections.Counter(), time.monotonic() + 8
    with LatencyProbe(client, make_fee_update, rate=10):
        for index in itertools.takewhile(lambda _: time.monotonic() < deadline, itertools.count()):
            options = {"request_id": f"order-{index}", "id_partition": WALLET}
            result = payer.transact(pay_current_fee, **options)
            if isinstance(result, Rejected):
                stored_result = payer.look_up(WALLET, options["request_id"])
                outcomes[describe_result(result), describe_result(stored_result)] += 1
if not outcomes:
    raise SetupError("no call was rejected")
exit_with_verdict(any(reported != stored for reported, stored in outcomes),
                  f"(reported, stored): {dict(outcomes)}")
