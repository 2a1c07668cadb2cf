"""A scan that waits for one lock makes its healthy shard refuse the writes of all other partitions.

Input:    Tokyo's shard loses its majority while it decides a payment from an account in Virginia, so that
          account stays locked. One client lists that account twice a second with a SCAN. Another writes 400
          values of 8 KiB a second to other partitions of the same Virginia shard, whose three copies are all
          up. With --control the first client uses a GET of the locked balance, which waits just as long.
Expected: the writes commit: a failed shard delays only the transactions that touch it or depend on its
          writes.
Got:      many of the unrelated writes are ABORTED as overloaded (shard_backlog), for as long as the lock
          lasts.
"""

import os
import time

from commit_grpc import Node, OpenLoop, Operation, api, count_outcomes, find_shard
from harness import IS_CONTROL, Cluster, SetupError, exit_with_verdict

ACCOUNT = b"virginia/alice"
VALUE = os.urandom(8 << 10)
READ = (
    Operation(kind=Operation.GET, partition=ACCOUNT, item=b"balance")
    if IS_CONTROL
    else Operation(kind=Operation.SCAN, partition=ACCOUNT, limit=20)
)

with Cluster(shards=40, memory="512MiB") as cluster:
    node = Node(cluster.get_endpoints("virginia-1")[0])
    shards = node.describe_cluster().shards
    shard, remote_shard = find_shard(node, ACCOUNT), find_shard(node, b"tokyo/bob")
    failed_nodes = [name for name in shards[remote_shard].replicas if name not in shards[shard].replicas]
    if len(failed_nodes) < 2:
        raise SetupError(f"shards {shard} and {remote_shard} share two nodes")
    candidates = [b"virginia/document-%d" % index for index in range(60)]
    partitions = [partition for partition in candidates if find_shard(node, partition) == shard]

    def make_write(index):
        return api.Transaction(
            request_id=b"write-%d" % index,
            final_only=True,
            operations=[
                Operation(
                    kind=Operation.PUT,
                    partition=partitions[index % len(partitions)],
                    item=b"%d" % index,
                    bytes_value=VALUE,
                )
            ],
        )

    def make_payment(index):
        return api.Transaction(
            request_id=b"payment-%d" % index,
            operations=[
                Operation(kind=Operation.ADD, partition=ACCOUNT, item=b"balance", amount=-1),
                Operation(kind=Operation.ADD, partition=b"tokyo/bob", item=b"balance", amount=1),
            ],
        )

    with OpenLoop(node, make_payment, 100):
        time.sleep(1)
        for name in failed_nodes:
            cluster.inject_fault("kill", name)
    with OpenLoop(node, make_write, 400) as writes:
        time.sleep(5)
        read_time = time.monotonic()
        with OpenLoop(node, lambda index: api.Transaction(operations=[READ]), 2) as reads:
            time.sleep(20)
            end_time = time.monotonic()

early_sends = [send for send in writes.sends if send.start_time < read_time]
late_sends = [send for send in writes.sends if read_time <= send.start_time < end_time]
print("reads of the locked account:", count_outcomes(reads.sends))
print("unrelated writes before the reads:", count_outcomes(early_sends))
print("unrelated writes during the reads:", count_outcomes(late_sends))
if reads.sends[0].final.cause != api.CAUSE_LOCK_TIMEOUT:
    raise SetupError("the account is not locked")
refusal_count = sum(
    send.final is not None and send.final.cause in (api.CAUSE_SHARD_BACKLOG, api.CAUSE_WRITE_MEMORY)
    for send in late_sends
)
exit_with_verdict(
    refusal_count > len(late_sends) // 20,
    f"{refusal_count} of {len(late_sends)} writes to other partitions were refused for memory; expected 0",
)
