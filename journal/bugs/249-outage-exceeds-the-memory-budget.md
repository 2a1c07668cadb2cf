# 249: A site's outage takes other nodes over a budget of 512 MiB

**Found by** an independent tester (a model): 578 to 624 MiB under `payments` at 250,000/s, with some payments refused 146 times in a row.

**Causes.** A temporary sampling profile of `operator new` found only 217 of the 602 MiB live on the heap. The block pool had 168, and the program's files 31.
[The decision](../decisions/allocator-fragmentation.md) has the measurements.

| Cause | MiB | Fix | Test |
|---|---|---|---|
| mimalloc gave each aligned arena chunk of 16 KiB a block of 32 KiB, and a few chunks kept the pages of the failover's burst. | About 180 resident for 25 in use | Chunks have a heap of their own, which releases free pages. | `LargeBlockHeapTest.ScatteredChunks*` |
| Leaders cached epochs for the absent follower. | 42 | A disconnected follower catches up from the log. | `EpochCache.*` |
| The plan left nothing for partly used pages. | Up to 100 | Under 1 GiB, storage gets an eighth of the difference less. | `MemoryPlanTest.SmallBudgetLeavesMemoryForFragmentation` |
| The sends that waited for the failover | 100 at the peak | A send counts with 4,000 instead of 2,048 bytes. The limit of 8 GiB is unchanged. | None |

**The starvation.** The leaders' pool refuses no small piece, but pieces counted against a shard's guaranteed backlog. So a merchant's shard was always over its share, and started
no transaction while the pool was full. The guarantee now covers an estimate of the shard's own part. `SmallNodeMemory.PiecesFromOtherShardsDoNotStarveTheTransactionsOfAShard` had almost all its sends refused before.

**Result.** The tester's script peaks at 446, 434 and 440 MiB instead of 613, on twelve cores. One run with a budget of 256 MiB reached 253. No test runs this load on real processes.

**Cost.** With 512 MiB, storage has 144 instead of 208 MiB. The node that takes over still refuses about 6% of the sends as `write_memory`, for as long as the outage lasts.

**It returned on shared cores.** A later run of the script (by a model) peaked at 504 to 528 MiB. The guess was a new queue, but a sampling profile found 181 MiB live, less than before. About 140 were free or partly used pages of mimalloc,
which delayed their release by 500 ms, and indefinitely on idle store threads. The commits in between were not bisected. Every budget under 1 GiB now releases them at once, as those under 512 MiB did.
At load averages of 300 to 430, the script then peaked at 462, 457 and 448 MiB, against 523 between the first two runs. Budgets of 1,024 and 1,100 MiB, which keep their delays, reached 784 and 834.
Server CPU per transaction rose from 37.1 to 39.0 and 41.2 µs. `ProcessAllocatorTest.BudgetUnderOneGibibyteReturnsTheMemoryOfABurstAtOnce` kept all of a burst of 64 MiB before.

**A test that was wrong.** The changed timing failed one seed of `TopologyChangeTest`, which removed an arbiter while a copy of its shard had a restored disk. `remove-node` waits until the node has no vote, and the test now does too.
