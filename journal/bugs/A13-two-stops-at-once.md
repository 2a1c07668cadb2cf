# Two nodes that get SIGTERM together both stop

**Found by** the author of [bug 167](167-health-before-catch-up.md)'s fix, a model, who documented it. A tester (a model) added that `SafeToStop` was `SERVING` 0.3 s after a peer's crash.

**Symptom.** Their common shards had no majority until one of them was back.

**Cause.** A node decided from its peers' last readiness reports, which are up to a heartbeat and a one-way delay old, or 500 ms after a crash.

**Fix.** On SIGTERM a node announces a stop request in its reports, and counts a peer only once that has acknowledged it. Of two nodes with a request, the lower id goes first, and the other waits for its return.
A crashed peer acknowledges nothing, so a stop just after a crash waits too. If all members of a shard have a request, none waits, because the operator is stopping the cluster.

A tester (a model) showed that 0.7 s without reports ended the wait, because no peer seemed to run. A peer that has run since the request now counts until it stops too.

| Option | Why not |
|---|---|
| A lock on shard 0 | A stop would depend on a shard that it does not touch, and a holder that never returns needs a lease. |
| Report "not ready" at SIGTERM, and wait a fixed time | It needs no new field, but trusts a delay. Stopping a whole cluster with SIGTERM would take 20 s. |

**Tests.** In `RestartReadinessScenario`: `TwoNodesOfAShardStopOneAfterTheOther`, `StopJustAfterTheCrashOfAPeerWaits`, `SilenceOfThePeersDoesNotEndTheWaitOfAStop` and `NodesDoNotWaitIfAllAreStoppedTogether`.

**Cost.** Each SIGTERM takes a round trip and up to two heartbeats longer, while the node serves. Two fields of cluster version 6, so it applies after `finalize-upgrade`.

**What cannot be fixed.**

- `SafeToStop` answers for the past: a peer can crash just after any answer. The stop itself is what checks again.
- The wait ends after 20 s, because an orchestrator sends SIGKILL after 30 s. For the same reason, a handover on a disk that stalls for seconds must be given up, which aborts the sends that it holds. The libraries resend them.
