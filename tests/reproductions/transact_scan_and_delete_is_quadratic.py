"""A `transact` body that takes rows from the head of a queue makes a commit of quadratic size.

Input:    a body scans one row and deletes it, for 100 rows of 2,000 bytes. With --control each scan starts
          after the previous row.
Expected: it commits.
Got:      it is invalid. Each scan is widened by the buffered deletes, and is read and checked by itself.
"""

from harness import IS_CONTROL, Cluster, describe_result, exit_with_verdict
from tideline import Committed, ScanRange, Transaction

QUEUE, ROW_COUNT = "virginia/queue", 100


def take_rows(transaction):
    start = b""
    for _ in range(ROW_COUNT):
        [row] = transaction.scan(QUEUE, ScanRange(start, limit=1))
        transaction.delete(QUEUE, row.item)
        if IS_CONTROL:
            start = row.item + b"\0"


with Cluster(shards=5, memory="512MiB") as cluster:
    client = cluster.create_client(cluster.get_endpoints("virginia-1"))
    rows = Transaction()
    for index in range(ROW_COUNT):
        rows.put(QUEUE, f"{index:03}", bytes(2000))
    client.execute(rows).require_commit()
    result = client.transact(take_rows, timeout=60)
exit_with_verdict(not isinstance(result, Committed), f"the call is {describe_result(result)}")
