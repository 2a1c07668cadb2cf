"""A former leader that can send but not receive keeps the two other copies from electing a leader.

Input:    five sites with the default round trips. All datagrams to Virginia are dropped, and those from it
          pass. At the same time the link between its followers, Oregon and Frankfurt, fails for 5 s and then
          works again. With --control, the datagrams from Virginia are dropped too.
Expected: Virginia's shards confirm within a few seconds after that link returns, since two copies reach each
          other.
Got:      they have no leader for as long as the one-way cut lasts (60 s here). With --control they confirm
          after about 1 s.
"""

import time

from harness import IS_CONTROL, SITES, Cluster, exit_with_verdict
from replication_common import find_shard_partitions, measure_outages

TIMEOUT_SECONDS = 60

with Cluster(round_trip_scale=1, memory="512MiB") as cluster:
    client = cluster.create_client(cluster.get_endpoints("oregon-1", "frankfurt-1"))
    partitions = find_shard_partitions(client, SITES, 10)
    cluster.inject_fault("cut", "all", "virginia", *([] if IS_CONTROL else ["--one-way"]))
    cluster.inject_fault("cut", "oregon", "frankfurt")
    time.sleep(5)
    # `degrade` replaces the link's previous fault, and leaves the other links as they are.
    cluster.inject_fault("degrade", "oregon", "frankfurt", "--delay", "1ms")
    outages = measure_outages(client, partitions, TIMEOUT_SECONDS)
    print(f"seconds until the first commit, by shard: {outages}")
    print(cluster.get_status_summary())
    print("pre-votes:", {node: cluster.get_metrics(node)["pre_votes_total"] for node in cluster.nodes})
    cluster.inject_fault("heal")
    print(f"after heal: {measure_outages(client, partitions, 20)}")
stuck_shards = [shard for shard, seconds in outages.items() if seconds is None or seconds > 10]
exit_with_verdict(
    bool(stuck_shards), f"shards without a commit for over 10 s with two connected copies: {stuck_shards}"
)
