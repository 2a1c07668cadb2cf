# 391: Long tails around failovers

**Found by** an independent tester (a model), who collected five figures from earlier measurements whose causes had not been isolated. Every request in those runs was confirmed.
The manual promises no latency during a failover, so these are missed targets, which `docs/performance/results.md` shows, and not broken promises.

| Figure | Verdict |
|---|---|
| Writes on three shards took 3.1 s after a leader's crash, in 0.2.0 | **Already fixed** by `325ff5ad`. The decider waited for its vote timeout, and now aborts once the voter has been replaced. |
| `node-crash`: the slowest request took 1.9 s | **Fixed at the site that was measured again** (1.3 s), by [the stream that starts at the voter's log end](../decisions/fast-failover.md#a-round-trip-that-half-of-the-shards-wasted). |
| A p99 excess of 221 ms while a node returns | **Explained, and kept.** [The same decision](../decisions/fast-failover.md#the-excess-after-a-failover-and-during-the-return) traces it to the catch-up, which the floor ignores, and to a second round trip during each handover. |
| `leader-cutoff` raised the other shards' p99 by 1,014 ms | **Not attributable to the fault.** That run was slow before the fault and for 7 s after it, and its repetition rose by 2.7 ms. A slow disk is suspected, without proof. |
| A p99 of 2 to 3 s on 20 servers | **Not isolated.** A server of that run lost 2.6 cores to steal time, and the slow stretch of the other run coincided with such a loss. It was not repeated. |

Only the first was examined by experiment; the others rest on the recorded runs.

**Test.** `FastFailoverOfSite.WritesOnThreeShardsEndSoonAfterTheFailover` crashes each site under writes on every set of three shards that includes its own. The slowest send ends after 801 to 1,009 ms of simulated time, and the test allows 1,200.
Without the decider's abort, sends take up to 3.7 s, and it fails at all five sites. The product was not changed.
