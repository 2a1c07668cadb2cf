"""A few hundred small reads of one unavailable shard stall a client's payments on healthy shards.

Input:    Tokyo's shard is on three nodes of its own, and two of them are killed. A client with default
          options makes 50 deposits a second in Virginia. It then submits 3,000 gets of 8-byte balances in
          Tokyo, as a reconciliation job would. With --control those 3,000 requests are adds.
Expected: "one stalled shard blocks no other" and "one slow shard causes no failover": the deposits stay fast.
          The stream has 3,000 of its 65,536 sends and 100 KB of its 64 MiB.
Got:      the deposits' median goes from 12 ms to over 1 s, and some end as Unknown after 10 s. A stream that
          has had no results expects 256 KiB for each get, so the node stops reading it after 256, probes
          included.
"""

import time

from harness import IS_CONTROL, SITES, Cluster, LatencyProbe, SetupError, exit_with_verdict
from tideline import Transaction


def make_tokyo_request(index):
    partition = f"tokyo/account-{index}"
    return (
        Transaction().add(partition, "balance", 1) if IS_CONTROL else Transaction().get(partition, "balance")
    )


def make_deposit(index):
    return Transaction().add(f"virginia/account-{index}", "balance", 1)


with Cluster(shards=5, memory="512MiB", isolated_shard=3) as cluster:
    for node in [node for node in cluster.nodes if node.endswith("-shard3")][:2]:
        cluster.inject_fault("kill", node)
    client = cluster.create_client(cluster.get_endpoints(*(f"{site}-1" for site in SITES)))
    with LatencyProbe(client, make_deposit, rate=50) as baseline:
        time.sleep(3)
    print("before:", baseline)
    if baseline.failures or baseline.get_percentile_ms(0.5) > 200:
        raise SetupError(f"deposits are slow before the requests to Tokyo: {baseline}")
    with LatencyProbe(client, make_deposit, rate=50) as probe:
        for index in range(3000):
            client.submit(make_tokyo_request(index))
        time.sleep(8)
exit_with_verdict(
    bool(probe.failures) or probe.get_percentile_ms(0.9) > 800, f"deposits on a healthy shard: {probe}"
)
