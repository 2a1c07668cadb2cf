"""A planned restart aborts cross-shard sends that have lost a lock conflict, and withdraws their provisional
answers.

Input:    70 payments a second between 10 accounts in Tokyo and 10 in Frankfurt, through nodes that keep
          running. Each also puts the item "last_payment" of both accounts. After 8 s without a fault, tokyo-1
          and frankfurt-1 are restarted in turn with SIGTERM, three times. With --control there are 100,000
          accounts per site, so no conflicts.
Expected: no send is aborted and no provisional answer is withdrawn (docs/guarantees.md, "Planned restarts").
Got:      none before the first restart; then sends end as ABORTED with the causes leader_changed and
          lock_conflict, most of them after a provisional COMMITTED.
"""

import random
import time

from commit_grpc import Node, OpenLoop, Operation, api, count_outcomes
from harness import IS_CONTROL, Cluster, SetupError, exit_with_verdict

ACCOUNT_COUNT = 100_000 if IS_CONTROL else 10


def make_payment(request_id):
    transaction = api.Transaction(request_id=request_id)
    for site, amount in zip(random.sample([b"tokyo", b"frankfurt"], 2), (-1, 1)):
        account = b"%s/account-%d" % (site, random.randrange(ACCOUNT_COUNT))
        transaction.operations.add(kind=Operation.ADD, partition=account, item=b"balance", amount=amount)
        transaction.operations.add(
            kind=Operation.PUT, partition=account, item=b"last_payment", bytes_value=request_id
        )
    return transaction


with Cluster(memory="512MiB", round_trip_scale=0.5) as cluster:
    near_tokyo, near_frankfurt = (
        Node(address) for address in cluster.get_endpoints("singapore-1", "virginia-1")
    )
    with (
        OpenLoop(near_tokyo, lambda index: make_payment(b"a-%d" % index), 35) as first_load,
        OpenLoop(near_frankfurt, lambda index: make_payment(b"b-%d" % index), 35) as second_load,
    ):
        time.sleep(8)
        restart_time = time.monotonic()
        for node in ("tokyo-1", "frankfurt-1") * 3:
            cluster.stop_node(node)
            cluster.start_node(node)
            time.sleep(1)
            cluster.require_health()
            time.sleep(7)
    impairment_count = sum(cluster.read_log(node).count("is impaired") for node in cluster.nodes)

sends = first_load.sends + second_load.sends
early_sends = [send for send in sends if send.start_time < restart_time - 2]
print("before the restarts:", count_outcomes(early_sends))
print("whole run:", count_outcomes(sends), f"; impairments in the logs: {impairment_count}")
if any(send.final is None or send.final.outcome != api.COMMITTED for send in early_sends):
    raise SetupError("sends failed before the first restart")
aborted_sends = [
    send
    for send in sends
    if send.final
    and send.final.outcome == api.ABORTED
    and send.final.cause in (api.CAUSE_LEADER_CHANGED, api.CAUSE_LOCK_CONFLICT)
]
withdrawn_count = sum(send.provisional is not None for send in aborted_sends)
if aborted_sends and impairment_count:
    raise SetupError("a node was impaired, so the disks or the CPU did not keep up")
exit_with_verdict(
    bool(aborted_sends),
    (
        f"6 planned restarts aborted {len(aborted_sends)} of {len(sends)} sends, "
        f"{withdrawn_count} of them after a provisional answer; expected 0"
    ),
)
