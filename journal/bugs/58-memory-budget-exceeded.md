# A node exceeds a budget of 256 MiB (partly fixed)

## Who found it, and how it showed

`SustainedLoadMemoryTest.WritesAndReads` once peaked at 265 MiB (`../decisions/memory-budget.md`). An independent tester (a model) ran the same load for 30 s and more, and reached
259 MiB. It also found three other loads that exceed the budget: unread streams, a bulk load and appends.

## What is fixed

| Load | Cause | Fix | Peak of 256 MiB: before; after | Test |
|---|---|---|---|---|
| 150 unread streams | Results up to 4 KiB were never dropped. | A stream that exceeds its share of full buffers loses them too. | 368 to 407; 108, 112, 112 | `MemoryBudgetTest.ManyStreamsThatDoNotReadSmallResults` |
| Bulk load | The pool counted a row's encoded bytes only. | It also counts keys, writes and locks. | 268 to 291; 208, 209, 209 | `SmallNodeMemory.KeysOfSmallRowsCountAgainstTheLeadersLimit` |
| The tester's appends | Checkpoints, write sets and the log copied each open record repeatedly. | Fewer copies, and a huge epoch is synced before it is sent. | Over 256; 246, 245, 245 | `MemoryBudgetTest.LargestAppendsWithLargestPuts` |

The costs: a leader admits fewer small rows at a time, and a huge epoch waits for one more sync. [Bug 130](130-append-limit-follows-leaders.md) has the limit on appends.

Holding an epoch until its sync caused a new bug, which a developer found by reading: if the leader's disk hung, no follower got the epoch, and the shard stopped. A stalled log now releases
it. `SmallUnsyncedEpochs.LeaderWhoseDiskNeverSyncsALargerEpochIsReplaced` tests that.

## Shared buffers

One transaction that appends to 32 MiB on each of two nodes, and puts 8 MiB, still reached 300 to 314 MiB. The stacks of the large blocks at the peak showed these copies:

| Change, each on top of the last | MiB of the copies at the peak | Highest node, one run | Test |
|---|---|---|---|
| None | | 313 | |
| A checkpoint refers to large open records (`RecordBytes`, `absl::Cord`) instead of copying them three times. The evaluator frees appended values before they are logged. | 124; 16 | 270 | `CheckpointSharingTest`, `SnapshotTest.CarriesTheSuffixOfTheMetadata` |
| The packets for both followers share the epoch with the log. A small append no longer copies a large buffer. | 32 to 47; 16 | 238 | `OutboxTest.LargeEpochIsSentWithoutACopy` |

A piece also frees the values of its overdraft before its output is logged. No format changes. An open record takes 32 bytes more; the effect on speed was not measured.

## A slow front-end thread, and the buffers of idle leaders

`SustainedLoadMemoryTest.WritesAndReads` failed again in a full run beside other clusters, at 257 MiB. That run has no profile. A developer (a model) then slowed one resource at a time. Syncs delayed by up to
200 ms gave 174 MiB, one or two cores 161 to 175, and workers paused for 0.6 s gave 181. Pauses of the front-end thread reproduced the excess.

| Cause | Fix | Test |
|---|---|---|
| Nothing bounded the answers between the workers and the front end. Each read added its results twice. | `QueuedResultLimit` drops large results beyond the limit for unread answers, as the front end does, and provisional ones beyond half of it. | `QueuedResultTest` |
| Each leader kept three buffers of up to 1 MiB after a write, in no pool: 22 MiB at one peak. | A shard frees such a buffer after contents of more than 64 KiB. | `LeaderMemoryTest.AppliedWriteLeavesNoLargeBuffer` |
| A new leader copied each unapplied row twice: 143 MiB in one run of the appends. | The key refers to the write's bytes, as after any resolved write. | `LeaderMemoryTest.NewLeaderCopiesAnUnappliedRowOnce` |

| Highest node in each run of that test, MiB | Before | After |
|---|---|---|
| Unchanged; the load average was over 120 before, and under 20 after | 184, 190, 186 | 174, 180, 168, 196, 181, 170, 167 |
| Front-end threads paused for 1 s at a time; the same load averages | 226 | 172 |
| Paused for 2 s at a time; a load average of 11 | 230, **437** | 185, 160 |

So the test is no longer marked as an expected failure. The cost is an allocation for each epoch or piece over 64 KiB; its effect on speed was not measured.

## A stalled worker

A developer (a model) stopped worker threads of one node with `ptrace`. The five nodes had 256 MiB, two workers and 20 shards, and eight clients wrote values of 200 KB through the other four.

All workers of a node share each batch of received frames, which is freed when the last has read it. If all workers stall, the senders' windows close, and little but heartbeats follows. If only one stalls, the others
keep acknowledging their epochs, and its queue kept all their traffic, without a bound.

`PacketBacklog` now holds a worker's batches. While they exceed an eighth of the memory for work in flight, and at least 32 MiB, those older than two election timeouts, and at least 1 s, expire. The worker loses
their packets from peers, as over a link that was down, and keeps a copy of its own messages from the node's other workers. The transport, the sessions and the other workers are unaffected.

| Resident MiB of that node, one run each | Before: at 10, 30 and 50 s; peak | After: at 10, 30, 50 and 100 s; peak |
|---|---|---|
| One worker stalled | 126, 199, **294**; still growing | 111, 113, 113, 116; 127 |
| Both stalled | 112, 146, 152; 195 | 95, 95, 96, 101; 101 |

`PacketBacklogTest` tests it. Another run had three workers, and five stalls of 9 s, each of which lost packets. The counters matched its 4,603 transactions, and all replicas were equal.
The cost: a send whose report was lost waits for its timeout, and each batch takes a reading of the clock per worker. The effect on speed was not measured.

## What copies alone did not fix

- Appends of 32 MiB at each of five sites reached 294 MiB of 256. Each node then stores 96 MiB, as a prepared record and again as a frame, an epoch, a log write or a write set. A lower limit would
  reject transactions that `2334fa5` committed. Logging an append as its suffix would remove the cause, but followers would have to read their stores.
  With puts of 8 MiB, `append_exceeds_budget.py` reached 309 MiB before the last three fixes and 281 after, in one run each. Of the latter, 32 MiB were two copies of an epoch that the log was relocating.
  The script's transaction had exceeded the size limit by 1,204 bytes, so it failed in its setup; its puts are now 824 bytes smaller each.
  Removing those copies would not suffice. A temporary build that never relocated peaked at 252, 280, 259, 262 and 253 MiB. The unchanged build, in alternation with it, reached 283, 265, 277, 261 and 249,
  at a load average over 100. So the log was left as it is.
- The received frames of the last second are in no pool, and only the senders' windows bound them. They had 43 MiB with five nodes on one core. Dropping them sooner would cost a healthy worker its largest
  epochs, and flow control between the workers and the transport was not tried. A stalled worker also keeps its own messages from the node's other workers, and the updates of the links, without a limit.
- Under 256 MiB, the copies of one transaction of 8 MiB do not fit beside the program's 48 MiB and storage's 32. Refusing such a budget, or such a transaction, would stop clusters and
  programs that `2334fa5` ran as documented.
- The largest reads and writes together reached 262, 259 and 262 MiB after 61 to 113 s, before the shared buffers. These remove up to 38 MiB of checkpoint copies and the packets' copies from that load,
  but prove no bound, and no quiet machine was available to measure it. No run filled the caches first.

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

A bound needs one reservation that covers all later copies of a transaction on every node that it reaches, or reference-counted buffers in all stages. Only the two above are shared.
`SustainedLoadMemoryTest.WritesAndReads` keeps its load and its limit, so a failure is not excluded.

## A hung worker under small requests

One of three workers was stopped with `ptrace`, under `payments` at 20,000/s with 256 MiB. A heap profile showed what still grew:

| Cause | Fix | Test |
|---|---|---|
| Each batch of sends kept its whole capacity: 1 MiB a second. | From the 256th, a waiting batch is copied to its size. | `WorkerInputsTest` |
| Link updates, disk reports and status queries piled up. | From the 256th task, the latest of each kind replaces the earlier ones. | `WorkerInputsTest` |
| The heartbeats and stamps of the node's other workers were kept for ever. | They expire, because later ones repeat them. | `PacketBacklogTest.LocalHeartbeats*` |
| The two packet backlogs had 32 MiB each. | The deferrable one has half. | None |
| The other nodes kept an entry for each epoch of a whole window: 10 MiB after 50 s. | A silent follower gets at most 4,096 epochs. | None |

The node had 241 and 242 MiB after 110 s, before stamps expired too. With only the first two and the last fix, it had 259 MiB after 90 s. Longer hangs were not measured.

## Refusing what cannot fit

| Case | Measured | Fix | Test |
|---|---|---|---|
| Budgets under 256 MiB | Small payments alone took nodes with 64 and 128 MiB to 110 and 108 MiB at 5,000/s, and to 149 and 141 at 60,000/s. So no limit on requests could keep them. | Such a node refuses to start, with the cause. Its cluster file still parses, for the other nodes and the commands. | `MemoryBudgetLimitTest.RefusesABudgetThatANodeCannotKeep` |
| Appends at five sites | With 8 MiB of puts: 293 MiB for 32 MiB at each site, up to 253 for 19 (14 runs), and up to 249 for 16 (12 runs) | A node with 256 MiB stores at most 48 MiB of one transaction's appends, which the origin divides among the homes. | `MemoryBudgetTest.AppendsAtAllSitesCommitUpToTheLimitOfTheBudget`, `.LargestAppendsOnTwoShardsOfOneHomeCommit`, `HomesOfOneNode.*`, `AppendLimitTest` |

Both have an upgrade step. [The decision](../decisions/limits-of-small-budgets.md) has the two wider refusals that were tried and undone.

## What is open

The largest reads and writes together, sustained for two minutes, peaked at 273, 243, 255 and 275 MiB of 256, at load averages over 200.
With eight workers, and appends of 16 MiB in each write, four of four runs exceeded it, with up to 297 MiB, whereas 512 MiB held at 461. `tests/reproductions/largest_transactions_memory.py` runs that load.
With 16 MiB of appends at each of five sites and 8 MiB of puts, one of 20 runs reached 297 MiB at a load average of 330, and the others at most 255. Its test has 4 MiB of puts.
Before `finalize-upgrade`, the pieces do not get the origin's limit on appends, so 32 MiB at each of several sites still exceeds that budget, as in 0.3.0.
These limits come from measurements, and prove no bound. A node knows the other budgets only from its own cluster file, as of its start.
