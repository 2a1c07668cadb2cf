# 231: A local read of a live and a stalled shard fails at once

**Found by** an independent tester (a model), on the minority side of a partition. Each row alone was served. **Partly fixed.**

**Cause.** The read needs one clock on both shards. Only the stalled replica kept its versions, and the live one dropped them 2 s after its next checkpoint.

**Fix.** All stores of a node keep their versions while one of its replicas is stalled, or any shard has no leader. A store that loses them to the memory budget gives up for that outage,
so that it does not keep the budget exhausted for other reads.

**Test.** `StalenessWithWorkers.MinorityServesALiveAndAStalledShardTogether`.

**What remains.** Versions are kept as write buffers, so the read fails once the node's writes since the cut exceed that part of its budget. The tester's script, with values of 300 kB and
a budget of 256 MiB, still fails. That node has 8.7 MB of write buffers: with values of 60 kB, the first failure came after 4 s instead of 2, when the retained versions had reached 8 MB.
A view frozen at the cut would need no later buffers. It was not built: the row cache, the horizons of expiry and the gateway's choice of a clock
all assume that the readable clocks have no gap, and a mistake there gives wrong answers.
`StalenessWithEviction.ExpectedFailureOfAReadOfALiveAndAStalledShard` shows the failure. Its simulated stores drop their versions at every checkpoint, in place of a count of bytes.

**Cost.** During an outage, stores use their whole budget for versions once, and a purge waits for it.
