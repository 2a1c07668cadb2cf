# Suspected bugs of memory and admission

Independent testers (models) saw each of the first three once.

## Writes fail with 200 shards and 256 MiB: fixed

The report had 247 failures among 2,588 writes at 200 a second. On five nodes, single puts at that rate gave:

| Shards, budget | `65a2e82` | Now |
|---|---|---|
| 200, 256 MiB; 2,600 writes | No failure, but 1,962 table files on one node | No failure, and fewer than 120 table files |
| 200, 64 MiB; 1,000 writes | 148 refused as `store_backlog` | Not measured |
| 1,000, 256 MiB; 1,000 writes | 106 refused as `store_backlog` | Not measured |

A write buffer with one row has two to four blocks of 64 KiB, and all buffers had 8 MiB. With 120 replicas they were over their limit when nearly empty, so
almost every write caused a checkpoint, and any slow sync refused writes. The buffers now get at least 384 KiB per replica, as far as the budget affords it. A first version refused to start beyond that, which stopped clusters that `2334fa5` had run.
`ManyReplicasTest` and `MemoryPlanTest.BudgetLimitsTheReplicasThatEnlargeTheWriteBuffers` test the two parts. The cost is up to 16 MiB plus a tenth of the budget, out of the
headroom for large transactions; the largest loads were not run with that many replicas. Smaller blocks were rejected, because the row caches and indexes share their size.

## 2,500 table files with 64 shards and 64 MiB: not reproduced at that size, and the likely cause is fixed

Five nodes, with 39 replicas each, had 74 table files after 5,000 transactions, and now have 46. The report does not give its number of nodes. With three, each has 64
replicas, whose nearly empty buffers exceed the old limit as above.

## `bulk_loader_unfairness` fails on a busy machine: no defect found

At a load average of 280 on 20 cores, three runs of `65a2e82` had a p99 of 593 to 1,362 ms against the script's 300, and no deposit failed. A deposit waits for one transaction of
20,000 puts in each iteration that it needs, so its latency grows with the time that the worker waits for a core. The shares themselves are tested without a clock, in `FairQueueTest` and `SlowWorkers`.

## Other leads

| Lead | Verdict |
|---|---|
| Snapshot chunks of many shards, and relayed results, have no memory limit | **Fixed** by `4ce88c6` and `8c7d127`: both wait for the pools of packets. |
| K56: `SustainedLoadMemoryTest.WritesAndReads` failed once, at 265 MiB | **Reproduced** with the same load for one to two minutes, and **open** as [bug 58](58-memory-budget-exceeded.md). |
| K58: `bulk_loader_unfairness` | **No defect found**, as above. |
| K51: 256 MiB does not hold 250,000/s | **Not run again.** The excess was refused, as the manual says, so it is a limit of capacity. |
| K64: the memory tests are skipped under the sanitizers | **Kept.** A sanitizer replaces the allocator and adds shadow memory, so the resident size says nothing about the budget. |
| K50: shards return to a server that lacks CPU time | **Open, not tried.** `suspected-bugs.md` has the case of a node that crashes, and the leads about disk space, K25 and K26. |
