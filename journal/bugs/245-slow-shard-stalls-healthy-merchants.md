# 245: One slow shard and one wide read a second stall healthy shards

**Found by** an independent tester (a model), whose patch proved the first two causes.

**Symptom.** Credits to nine healthy merchants waited for 5 to 8 s, and 29,000 were rolled back.

**Causes.** A read of three or more shards takes its locks in parallel, so it held those of the healthy merchants while its piece on the slow shard waited, twice:

1. for delta locks, which last as long as the lag and so never count as overdue;
2. for its own `Prepare` to be durable, although nothing builds on a read's vote.

**Fix.** A read's vote is not withheld. The gateway starts a transaction of three or more shards at a lagging shard on which it reads. There it queues without
holding any lock, and the other pieces leave only afterwards. If the read has another lagging participant, that one gets its request first. Those of the healthy shards wait
until the origin's `Prepare` is durable, which takes about as long as the other's queue.

**What failed.** The first version also followed the patch: a piece aborted instead of waiting for a lagging holder while it held locks on healthy shards. The next tester (a model) found two regressions.

- Only one shard can be the origin, so with two lagging shards the read aborted forever, since a busy key always has such a holder. 0.3.0 confirmed it in 3.6 s. That rule is gone.
- A blind write to the lagging shard also moved the origin, which delayed its provisional answer from 2 to 520 ms. Only reads move it now.

The second version only asked whether a shard lags. On a saturated machine many do, briefly, and the script failed with 91,494 rollbacks: the wrong shard became the origin, or
a barely lagging participant held its locks for the origin's whole lag. Leaders now publish their lag. The largest selects the origin, and only a participant with over half of it goes first.

**Tests.** `WideReadsBesideLag.AreConfirmedAndDelayNoOtherShard`, with one and two lagging shards, and `LaggingShard.BlindWriteThereKeepsItsEarlyProvisionalAnswer`. Without the fix, healthy
credits took 5.05 s and most reads were aborted. With two shards that each lag by 2 s, healthy credits stayed under 1 s, but most reads ended as conflicts at their `lock_timeout` and need a resend.

**Cost.** Cluster version 6 adds the lag to a lagging leader's status; until `finalize-upgrade` all lags count as equal. While any shard lags, gateways decode the operations of every send. A read whose origin is fixed, because its expressions use another shard's results, still holds its locks for one lag.
