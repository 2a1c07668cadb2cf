"""`move-leader` reports success, and the shard leaves that node a moment later without any failure.

Input:    Virginia, the home of shard 0, is restarted, so another node leads the shard. When that node starts
          to hand the shard back, the operator runs `move-leader 0 NODE` to keep it there. With --control the
          command runs before Virginia starts.
Expected: NODE leads the shard 5 s later: "A moved leader stays until it fails or is moved again."
Got:      the command prints "NODE leads shard 0" and exits with 0. Virginia leads the shard.
"""

import json
import time

from harness import IS_CONTROL, Cluster, SetupError, exit_with_verdict


def get_leader(cluster):
    return json.loads(cluster.run_command("status", "--json").stdout)["shards"][0]["leader"]


with Cluster(shards=5, memory="256MiB", round_trip_scale=1) as cluster:
    cluster.stop_node("virginia-1")
    time.sleep(1)
    node = get_leader(cluster)
    if not IS_CONTROL:
        cluster.start_node("virginia-1")
        deadline = time.monotonic() + 30
        while 'a handover to virginia-1" shard=0' not in cluster.read_log(node):
            if time.monotonic() > deadline:
                raise SetupError(f"{node} started no handover of shard 0 in 30 s")
            time.sleep(0.005)
    print(cluster.require_command("move-leader", "0", node).stdout.strip())
    cluster.require_health()
    time.sleep(5)
    leader = get_leader(cluster)
exit_with_verdict(leader != node, f"{leader} leads shard 0, expected {node}")
