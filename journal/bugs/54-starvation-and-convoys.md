# Bug 54: old interactive transactions starved, and overlapping reads stalled payments

**Found by** the project's own benchmarks ([lock queues](../decisions/lock-queues.md)), and again by an independent tester (a model) of histories.

## Reads

**How it showed.** Twenty strict reads a second of pairs among four busy accounts raised their payments' median from 165 to 550 ms. Wider reads timed out.

**Cause.** A cross-shard read drains the writers of each key and then locks it for a round trip. Reads that arrive one by one each pay that in full, so the keys were
almost never free. Each batch of delayed payments was then older than the next read, and aborted it.

**Fix.** Leaders publish the partitions on which frequent cross-shard reads delay writers. All origins start such reads at the same instants, about once a second, with
the priority of a transaction that is two periods older. A read that loses a conflict waits for the next batch.

Simulated, with 200 payments and 20 reads a second for 15 s. Each cell has the medians of payments and of reads in ms, and the aborted sends. Payments alone take 161.

| Variant | 2 of 4 accounts | 4 of 4 | 10 of 10 |
|---|---|---|---|
| Before | 646, 764 | 1,607, 3,434; 168 aborted | 2,397, 5,000; 663 aborted |
| Batches | 321, 968 | 1,674, 2,641; 23 aborted | 1,206, 2,977; 188 aborted |
| and retries wait for the next batch | 312, 1,056 | 273, 936 | 469, 1,029 |
| and priority (chosen) | 241, 862 | 246, 920 | 454, 877 |
| Batches and priority, at twice the period | 235, 1,316 | 241, 1,221 | 519, 1,241 |

Running strict reads as snapshot reads was rejected: their real-time order would then depend on the clocks.

**Cost.** Such a read waits for half a period on average, and a whole one at most. Reads that delay no writers start at once. The payments that meet a batch still wait
for it: their p99 was 948 ms on real processes.

## Interactive transactions

**How it showed.** With 80 threads on six accounts, 18 of 203 transactions timed out while others committed that had begun 3 s later.

**Cause.** An intent lasts two round trips, which is less than two remote reads and a commit take. A key had only one, and a failed commit ended it. The nearest client
then won the race to read again, whatever its age.

**Fix.** Claims (`age_claims.h`) last twice as long, exist for every reader, survive failed commits, and end with the commit. They delay only writers that check the key,
so payments keep their bound of two round trips. Transactions of about the same age still race, so that a key is not idle for every slow client.

**Cost.** In that overload, 75 and 89 transactions committed instead of 113, and none was overtaken. With 15 threads, 84 to 93 committed instead of 92 to 96, and the
slowest took 5.8 to 7.2 s instead of 8.6 s to the timeout of 12 s. A body that takes longer than two round trips can still lose to writers without checks, as the manual says.

**Tests:** `tests/scenarios/read_batch_test.cc` and `tests/scenarios/age_claim_test.cc`.
