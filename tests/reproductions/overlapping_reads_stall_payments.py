"""Overlapping strict reads of busy accounts stall the payments of those accounts.

Input:    five sites with the default round trips. Four accounts in four regions pay each other 200 times a
          second. After 5 s, a client also reads a random pair of them 20 times a second, for 15 s.
          With --control it reads accounts that have no payments.
Expected: the payments' median latency stays within twice that of the first 5 s.
Got:      the reads form a convoy, and the median rises from 165 to 550 ms.
"""

import random
import time

from harness import IS_CONTROL, SITES, Cluster, LatencyProbe, SetupError, exit_with_verdict
from tideline import Transaction

ACCOUNTS = [f"{site}/merchant" for site in SITES[:4]]
READ_SUFFIX = "-idle" if IS_CONTROL else ""


def make_payment(index):
    payer, payee = random.sample(ACCOUNTS, 2)
    return Transaction().add(payer, "balance", -1).add(payee, "balance", 1)


def make_read(index):
    first, second = random.sample(ACCOUNTS, 2)
    return Transaction().get(first + READ_SUFFIX, "balance").get(second + READ_SUFFIX, "balance")


with Cluster(memory="512MiB", round_trip_scale=1) as cluster:
    client = cluster.create_client(cluster.get_endpoints("virginia-1"))
    with LatencyProbe(client, make_payment, rate=200) as baseline:
        time.sleep(5)
    if baseline.failures:
        raise SetupError(f"payments fail before the reads: {baseline}")
    with LatencyProbe(client, make_payment, rate=200) as payments, LatencyProbe(
        client, make_read, 20
    ) as reads:
        time.sleep(15)
exit_with_verdict(
    payments.get_percentile_ms(0.5) > 2 * baseline.get_percentile_ms(0.5),
    f"payments alone: {baseline}; beside the reads: {payments}; reads: {reads}",
)
