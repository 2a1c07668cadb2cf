# Bug 48: a cluster with slow syncs is never healthy

**Found by** a rolling-restart test, and confirmed by an independent tester (a model) of replication.

**Symptom.** With every sync 100 ms late on all nodes, `status` reported lagging shards for ever, and some sends were refused as overloaded.

**Cause.** Lag and disk saturation were measured against the round trip alone.

**Fix.** Both allow for twice the median time of the last nine small syncs. Large writes do not count, or a saturated disk would raise its own limit. The least delay of the batches was rejected for the same reason.

**Test.** `SlowSyncs.OnAllNodesAreNeitherLagNorOverload`, `SyncLatency.*`.

**Cost.** Lag is noticed two sync times later.
