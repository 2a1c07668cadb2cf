"""An interactive transaction on a busy key times out while younger ones commit.

Input:    five sites with the default round trips. For 20 s, 16 threads at each site repeat a transfer between
          two of six accounts as an interactive transaction, with a timeout of 12 s. With --control each
          thread has accounts of its own.
Expected: older requests win (docs/api.md, "Request ids"), so no transaction times out while a writer of one
          of its accounts commits that began 3 s or more after it.
Got:      old transactions time out, and younger ones commit between their attempts.
"""

import collections
import concurrent.futures
import random
import time

from harness import IS_CONTROL, SITES, Cluster, SetupError, exit_with_verdict
from tideline import Committed

THREADS_PER_SITE = 16
DURATION_SECONDS = 20
TIMEOUT_SECONDS = 12
ACCOUNTS = [f"{site}/account-{index}" for site in ("virginia", "frankfurt", "tokyo") for index in range(2)]
Call = collections.namedtuple("Call", "accounts start_time end_time is_committed")


def repeat_transfers(client, thread_index):
    generator, calls = random.Random(thread_index), []
    suffix = f"-{thread_index}" if IS_CONTROL else ""

    def move_money(transaction):
        balances = [transaction.get(account, "balance") or 0 for account in accounts]
        for account, balance, amount in zip(accounts, balances, (-1, 1)):
            transaction.put(account, "balance", balance + amount)

    deadline = time.monotonic() + DURATION_SECONDS
    while (start_time := time.monotonic()) < deadline:
        accounts = [account + suffix for account in generator.sample(ACCOUNTS, 2)]
        result = client.transact(move_money, timeout=TIMEOUT_SECONDS)
        calls.append(Call(set(accounts), start_time, time.monotonic(), isinstance(result, Committed)))
    return calls


def is_overtaken(call, commits):
    return any(
        commit.accounts & call.accounts
        and commit.start_time > call.start_time + 3
        and commit.end_time < call.end_time
        for commit in commits
    )


with Cluster(memory="512MiB", round_trip_scale=1) as cluster:
    clients = THREADS_PER_SITE * [cluster.create_client(cluster.get_endpoints(f"{site}-1")) for site in SITES]
    with concurrent.futures.ThreadPoolExecutor(len(clients)) as executor:
        calls = sum(executor.map(repeat_transfers, clients, range(len(clients))), [])
commits = [call for call in calls if call.is_committed]
if not commits:
    raise SetupError(f"none of {len(calls)} transactions committed")
print(f"{len(commits)} of {len(calls)} transactions committed")
starved_count = sum(not call.is_committed and is_overtaken(call, commits) for call in calls)
exit_with_verdict(
    starved_count > 0, f"{starved_count} of {len(calls)} transactions timed out while younger ones committed"
)
