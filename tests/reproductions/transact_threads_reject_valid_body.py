"""A valid `transact` body that reads from several threads raises KeyError, and its id is rejected for good.

Input:    a body of the blocking client loads 4 accounts in a thread pool. Each load prefetches 2,000 keys and
          gets one. No other client runs. With --control the pool has one thread.
Expected: each call commits. The library supports bodies with "several tasks or threads"
          (journal/bug-concurrent-repeat-is-id-conflict.md).
Got:      KeyError from Attempt.read_value, and a stored rejection. Attempt._fetch_reads iterates over and
          clears the shared prefetch_keys without a lock, so a thread loses its key.
"""

import concurrent.futures

from harness import IS_CONTROL, Cluster, describe_result, exit_with_verdict

ORDER = "virginia/order"


def pay_order(transaction):
    def load_account(account_index):
        for item_index in range(2000):
            transaction.prefetch(f"virginia/account{account_index}", str(item_index))
        return transaction.get(f"virginia/account{account_index}", "balance") or 0

    with concurrent.futures.ThreadPoolExecutor(1 if IS_CONTROL else 4) as pool:
        transaction.put(ORDER, "total", sum(pool.map(load_account, range(4))))


failures = []
with Cluster(shards=5, memory="256MiB") as cluster:
    client = cluster.create_client(cluster.get_endpoints("virginia-1"))
    for index in range(30):
        try:
            client.transact(pay_order, request_id=str(index), id_partition=ORDER).require_commit()
        except KeyError as error:
            failures.append(f"{error!r}, stored as {describe_result(client.look_up(ORDER, str(index)))}")
exit_with_verdict(bool(failures), f"{len(failures)} of 30 calls failed: {failures[:1]}")
