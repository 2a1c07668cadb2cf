# 324: A write of three or more shards spreads one shard's lag

**Found by** an independent tester (a model). It is the rest of [bug 245](245-slow-shard-stalls-healthy-merchants.md), whose fix covered only transactions that read the slow shard.

**Symptom.** One shard replicated 2 s late. One transaction a second read nine healthy merchants and wrote a report to that shard. Payments among the healthy shards then took 5 s, and 30% were aborted.
A payout from a slow account, and a payment with a fee, stalled the reads of their healthy accounts.

**Cause.** All participants took their locks at once, and the lagging one withheld its vote until its `Prepare` was durable.

**Fix.** If a participant lags by over two round trips, the decider sends the punctual shards their pieces only after the lagging ones have voted. The origin passes those pieces in its `DecideRequest`.
It decides itself, and so holds no lock either, unless that would cost its provisional results or stop the chain of a hot key on another shard.
Sparing every contended key, from five accesses a second, was tried: the origin's merchant then stayed locked, and healthy payments had a p99 of 2.7 s.
An origin that lags itself already withheld the other pieces; it now lets a second lagging shard start at once, for writes too. Starting such a write at the lagging shard was the other option, but that loses the early provisional answer.

**What failed.** The first version changed no message, so only a deciding origin could defer pieces, and the origin always decided. The next tester (a model) found two regressions.

- A payment with a fee that returns its payer's balance had its first answer after 2.5 s instead of 40 ms, because a decider gives no provisional results.
- A hot merchant's shard no longer decided, so 15 such writes a second locked its key without a gap. Its other payments had a p90 of 3 s.

**Tests.** `WideWritesBesideLag.LockNoOtherShardWhileTheyWaitForIt`, with one and two lagging shards. Without the fix, other requests took 5 s and were aborted.
`LaggingShard.PaymentWithAFeeKeepsItsEarlyProvisionalResults` and `WideWritesDelayNeitherAHotChainNorAThirdShard` failed on the first version.

On real processes, in one run each, healthy requests beside the report, the payout and the fee had a p99 of at most 0.45 s. Beside the hot merchant, its payments had a p90 of 0.9 s and a p99 of 1.9 s,
which still fails the tester's script. Before any fix, that p90 was 1.7 s.

**Cost.** Such a write takes one more round trip. The fix needs cluster version 6, which adds a byte to the `DecideRequest` of a transaction with four or more shards.

**What remains.** An origin that does not decide holds its own locks for the lag. `LaggingShard.ExpectedFailureIfTheOriginOfAWideWriteCannotDecide` shows it.
