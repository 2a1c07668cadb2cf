# 324: A write of three or more shards spreads one shard's lag

**Found by** an independent tester (a model). It is the rest of [bug 245](245-slow-shard-stalls-healthy-merchants.md), whose fix covered only transactions that read the slow shard.

**Symptom.** One shard replicated 2 s late. One transaction a second read nine healthy merchants and wrote a report to that shard. Payments among the healthy shards then took 5 s, and 30% were aborted.
A payout from a slow account, and a payment with a fee, stalled the reads of their healthy accounts.

**Cause.** All participants took their locks at once, and the lagging one withheld its vote until its `Prepare` was durable.

**Fix.** If a participant lags by over two round trips, the origin decides, and so holds no lock. It sends the other shards their pieces only after the lagging ones have voted.
An origin that lags itself already withheld them; it now lets a second lagging shard start at once, for writes too. Starting such a write at the lagging shard was the other option, but that loses the early provisional answer.

**Test.** `WideWritesBesideLag.LockNoOtherShardWhileTheyWaitForIt`, with one and two lagging shards. Without the fix, other requests took 5 s and were aborted.
On real processes, the tester's healthy payments had a p99 of 0.47 s beside the report, and none was aborted.

**A regression.** The next tester (a model) found that a payment with a fee, which returns its payer's balance, had its first answer after 2.5 s instead of 40 ms, because a decider gives no provisional results.
If only its own keys would stay locked, such an origin now keeps them. `LaggingShard.PaymentWithAFeeKeepsItsEarlyProvisionalResults` shows it. With two or more other punctual shards, the provisional results still wait.

**Cost.** Such a write takes one more round trip. No message changes, but the size of a lag is known only from cluster version 6 on.

**What remains.** An origin whose results another shard uses cannot decide, and holds its locks for the lag. So does one whose only punctual participant has a chain on a hot key.
