# 245: One slow shard and one wide read a second stall healthy shards

**Found by** an independent tester (a model), whose patch proved the first two causes.

**Symptom.** Credits to nine healthy merchants waited for 5 to 8 s, and 29,000 were rolled back.

**Causes.** A read of three or more shards takes its locks in parallel, so it held those of the healthy merchants while its piece on the slow shard waited, twice:

1. for delta locks, which last as long as the lag and so never count as overdue;
2. for its own `Prepare` to be durable, although nothing builds on a read's vote.

**Fix.** A read's vote is not withheld. A piece that holds locks on a shard that does not lag aborts instead of waiting beyond the grace period.
That alone starves the read, since a busy key always has such a holder. So the gateway starts a transaction of three or more shards at the lagging shard on
which it has an exact access. There it queues without holding any lock, and the other pieces leave only afterwards.

**Test.** `LaggingShard.WideReadsAreConfirmedAndDelayNoOtherShard`. Without the fix, healthy credits took 5.05 s and most reads were aborted.

**Cost.** While any shard lags, gateways decode the operations of every send. A transaction with exact accesses to busy keys of two lagging shards and a healthy one
can be repeated until the lag ends or it times out; before, it stalled the healthy shard instead.
