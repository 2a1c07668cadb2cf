# 167: an orchestrator's rolling restart stops a shard

The health check answered `SERVING` as soon as a node accepted transactions. An orchestrator then stopped the next node while
the first still lacked epochs, and their common shards had no majority.

| Option | Result |
|---|---|
| Keep the default service `NOT_SERVING` until the node has caught up | Load balancers would drop a node that forwards transactions well. |
| Ask the other nodes' Admin service | It needs an admin identity on each node, and a route to the other sites' client ports. |
| Infer the other replicas' state from their publications | These do not show that a replica is stopping, or has not applied its log. |
| Each worker reports its replicas' readiness with its heartbeat (chosen) | One small message per worker and peer. |

A replica notes its leader's last index, and has caught up until 2 s after that moment once it has applied that index. A
threshold in epochs would fail for large epochs. The expiry also bridges a handover, so the answer does not flap.

A stop waits for a replica that is down too, because a restarted process is silent while it recovers its log. So stopping a
cluster one node after another with SIGTERM takes up to 20 s more for each node but the first and the last. SIGINT skips the wait,
and the local cluster uses it. [Two nodes that get SIGTERM together](A13-two-stops-at-once.md) take turns.
