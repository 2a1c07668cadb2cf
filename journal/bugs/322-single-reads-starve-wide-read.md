# 322: Reads of single accounts starve a wide read, which stalls every account that it has locked

**Found by** the developer (a model), in `reports` at 250,000/s with `--fault slow-shard --fault-merchant`. It is the rest of [245](245-slow-shard-stalls-healthy-merchants.md), and a cause of A11.

**Symptom.** The others' p99 excess rose from 418 to 1,704 ms. At 120,000/s on 12 cores it rose from 664 to 3,146 ms, and 6,535 of them were rolled back.

**Cause.** A piece waited behind only one older request, the oldest. A read of one account counts as the oldest of all, and runs as soon as its account is free. Its followers then took their locks, although
a wide read had been queued before them and still waited for a second account of that shard. So the two accounts were never free together, for over a second in a traced replay, while the wide read held
eight other shards' merchants. A slow shard makes that worse, because it releases several wide reads at once.

**Fix.** A follower that wakes also waits for the pieces that hold locks elsewhere and were already waiting for holders when it first followed. That set cannot grow, so readers and writers still
alternate in batches.

**Test.** `LockQueue.ReadsOfSingleAccountsLetNoTransferPassAWideRead`. Without the fix, two of its four wide reads are aborted, and the slowest takes 3.3 s.

**Cost.** None was seen. With the seed of the second run above, the others' p99 excess was 320 ms (455 before the fault), and none was rolled back.

**A second cause** showed in one of ten replays after that fix, with a p99 excess of 2,140 ms. A wide read that began just before the lag was noticed kept its healthy origin for all retries, and so held eight shards while it
waited 2.6 s at the slow one. An origin now returns such a retry to the gateway, which starts it at the lagging shard. That replay then had 231 ms. The test is `LaggingShard.RetryOfAnEarlierWideReadMovesToIt`.
A gateway of 0.3.0 submits the read at the same origin again.

**Wrong guesses.** That a healthy merchant held a lock for the slow shard's lag, and that the accounts lost their mark of cross-shard reads. A trace showed only short holders, one after the other.
