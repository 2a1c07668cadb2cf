# A node exceeds a budget of 256 MiB (partly fixed)

## Who found it, and how it showed

`SustainedLoadMemoryTest.WritesAndReads` once peaked at 265 MiB (`memory-budget.md`). An independent tester (a model) ran the same load for 30 s and more, and reached
259 MiB. It also found three other loads that exceed the budget: unread streams, a bulk load and appends.

## What is fixed

| Load | Cause | Fix | Peak of 256 MiB: before; after | Test |
|---|---|---|---|---|
| 150 unread streams | Results up to 4 KiB were never dropped. | A stream that exceeds its share of full buffers loses them too. | 368 to 407; 108, 112, 112 | `MemoryBudgetTest.ManyStreamsThatDoNotReadSmallResults` |
| Bulk load | The pool counted a row's encoded bytes only. | It also counts keys, writes and locks. | 268 to 291; 208, 209, 209 | `SmallNodeMemory.KeysOfSmallRowsCountAgainstTheLeadersLimit` |
| The tester's appends | Checkpoints, write sets and the log copied each open record repeatedly. | Fewer copies, and a huge epoch is synced before it is sent. | Over 256; 246, 245, 245 | `MemoryBudgetTest.LargestAppendsWithLargestPuts` |

The limit on the appends of one transaction on one node was a quarter of the memory for work in flight. But a node holds about six copies of what it leads, and three of what it follows for
each of up to four other nodes, so 64 MiB on each of three nodes took one to 529 of 512 MiB. It is now an eighteenth, and at least 32 MiB (`AppendMemoryTest`).

The costs: a leader admits fewer small rows at a time, a huge epoch waits for one more sync, and appends between the two limits are rejected. The limit applies to the shards that a node
leads at that moment, so a leader change can turn a commit into a rejection.

Holding an epoch until its sync caused a new bug, which a developer found by reading: if the leader's disk hung, no follower got the epoch, and the shard stopped. A stalled log now releases
it. `SmallUnsyncedEpochs.LeaderWhoseDiskNeverSyncsALargerEpochIsReplaced` tests that.

## What is open

`tests/reproductions` has both loads. The largest reads and writes together reached 262, 259 and 262 MiB after 61 to 113 s. One transaction that appends to 32 MiB on each of two nodes
reached 300, 307 and 314 MiB. With a budget of 512 MiB, the first load reached 454 MiB in one run of 80 s, and such appends on all five nodes 365, 353 and 385 MiB.
A budget under 256 MiB does not hold one transaction of 8 MiB. No run filled the caches first.

## Cause

A temporary patch recorded the stack of every block of 256 KiB or more. At the highest of five peaks, with 231 MiB resident, 163 MiB were such blocks and 24 MiB were the program's
files. No owner had more than 15 MiB. About twenty stages each held one or two copies of a transaction or a result of 8 MiB: the request buffer, the fair queue, the
piece, the open attempt, the prepare's packet, the effects, the write set, the write buffer, the loaded values, the result, its report, the gateway's copy, the answer and the gRPC message.
Each pool admits one largest item, and the copies outside the pools are bounded only by chance.

## What was tried

`MemoryPool::allows_item` also refused items over 2 MiB while the heap of large blocks held 72 MiB or more. Eight alternations, at a load average of 75 to 114 on 32 cores:

| | Highest node, MiB | Reads that committed |
|---|---|---|
| Without that limit | 207 to 236 | 19 to 40 |
| With it | 196 to 210 | 3 to 20 |

It was not kept. Work that is already admitted makes most of the copies, so the peak fell by only about 17 MiB, and large reads starved. By reasoning, a transaction whose own loaded values
exceed the limit would also be refused at every resend.

A bound needs one reservation at admission that covers all later copies of a transaction, or reference-counted buffers instead of the copies. Neither was built. The test keeps its
load and its limit, so it can still fail, most likely on a quiet machine.
