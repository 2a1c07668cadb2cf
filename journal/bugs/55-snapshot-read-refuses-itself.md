# Bug 55, snapshot reads: a read within the limits was refused for ever

**Found by** an independent tester (a model) of snapshot reads.

**How it showed.** On an idle cluster with 512 MiB, every send of a local or fresh read of 6 MB aborted as `snapshot_memory`. A read of over 8 MiB on
several shards was refused in the same way, instead of rejected.

**Cause.** A read asked its pool for capacity at each step, while its own results were charged to that pool. The gateway did the same with the results
that wait for other shards, and the parts of one read on one node counted against each other.

**Fix.** Neither the replica nor the gateway counts a read's own bytes, and the gateways are a holder of their own in the pool. A part that is refused for
memory waits until the read's other parts have ended, and is then asked for alone. Only a refusal of that attempt aborts the read. The pool is still exceeded by
one read at most, per holder.

Charging the gateway's results to the pool of strict results was rejected, because a snapshot read could then cost a writer its results. So was
exempting each worker's oldest read, which adds 8 MiB per worker to the budget.

**Test.** `SmallestPools` in `tests/scenarios/snapshot_limit_test.cc`.

**Cost.** Under memory pressure, a read of several shards may read them one after the other, and repeat some.
