# Keeping to the memory budget

## Problem

Concurrent transactions of 8 MiB took a node with a budget of 256 MiB to 660 MiB, and large reads took it to 1,057 MiB.

| Cause | Size |
|---|---|
| Each of a node's 39 replicas had a limit of at least 8 MiB, and could exceed it by one transaction. | Over 300 MiB, times the copies |
| The front end's limits ignored the budget. | 512 MiB of requests and 512 MiB of answers |
| So did those of each worker. | 128 MiB of results and 64 MiB of held messages |
| Nothing counted the results in the transport's queues. | 256 MiB per peer |
| gRPC's quota was at least 256 MiB. | The whole budget |
| mimalloc keeps a freed block for the thread that allocated it. | Not measured alone |
| Each leader keeps four buffers at the size of its last or largest transaction. | Up to 32 MiB per shard |
| A store thread delivers 16 scans at once, and eight threads run. | Up to 1 GiB |

## Design

`MemoryPool` is a node-wide limit whose holders are shards or peers. Each stage at which bytes wait has its own pool, so no stage
waits for memory that an earlier one holds. A small transaction writes no shared counter: a replica has a guaranteed backlog, and charges
are rounded. `LargeBlockHeap` serves blocks of 256 KiB or more to all threads, and bounds its free memory.

| Rejected by reasoning | Objection |
|---|---|
| Refuse while the resident size is high | Full caches or one stalled shard would refuse everything, and a follower reacts a round trip late. |
| Admit an item only if it fits | Small items starve large ones, and a small budget never admits 8 MiB. |
| Admit while a holder has less than is free | Written first. One stalled transaction fills a small pool and blocks all shards, so a holder now counts with at most half of the limit. |
| The origin's rule for pieces too | The first pieces of a transaction get its last ones refused, at every resend. Pieces have a margin. |
| A lower transaction limit for small budgets | 256 MiB does hold the largest transaction. |
| Pause a stream instead of refusing a large request | The request is already in memory, and its shard would delay the stream's other sends. |
| Permits for reading a stream | gRPC reveals neither the size of a message nor that one is waiting, so idle streams would hold the permits. |

## Measurements

Five sites, 64 shards, two workers and one front-end thread. Closed-loop Python clients ran for 4 or 5 s with incompressible
values, and resent refusals after 50 to 200 ms. Each figure is the highest `VmHWM` of the five nodes in one run, in MiB. The
twelve cores were shared with builds and other clusters, so the commit counts varied severalfold, and some runs had handovers.

| Step | Change |
|---|---|
| A | Pools, front-end limits and gRPC's quota from the budget, and the heap. They were not measured apart. |
| B | The evaluator and the write sets release large buffers. |
| C | Storage gets 48 instead of 80 MiB of 256 MiB. |
| D | The heap keeps 8 instead of 20 MiB, mimalloc decommits after 25 ms, requests are assembled in the heap, and LZ4 skips incompressible epochs. |
| E | Store threads deliver after 1 MiB and wait for the workers, and a small budget has two scan threads. |

| Load, with a budget of 256 MiB | Before | A | A, B | A to C | A, C, D | A to E |
|---|---|---|---|---|---|---|
| 40 writes of 8 MiB on 20 streams | 661 | 330 | 242 | 226 | 205, 241 | 201 |
| The same, each over eight shards | | | 262 | 270, 270 | 235, 249 | 251 |
| The same, all to one shard | | | | | 178 | |
| 64 unary writes of 8 MiB to one node | 914 | 245 | 191 | | 151 | |
| 320 writes of 1 MiB | | | 198 | | 170 | |
| 4,000 writes of 32 KB; 40,000 of 3 KB | | | 158; 199 | | | |
| 160 reads of 8 MiB from one node's shards | 1,057 | 328 | 272 | | 285 | 169 |
| The same as scans | | | 856 | | 727 | 152 |
| 20 streams that ask for 1.6 GiB each and do not read | | | 223 | | 248 | |
| The 40 writes and the 160 reads together | | | | | 388 | 260 |

| With a budget of 1 GiB | Before | A, C, D | A to E |
|---|---|---|---|
| Writes on streams | 695, 789 | 590, 623 | 383 |
| Unary writes | 829 | 315 | |
| Reads | 664, 965 | 457 | 376 |
| Scans | | 1,354 | 396 |
| Streams that do not read | 645 | 468 | |
| Writes and reads | | 811 | |

With 8 GiB, no run passed 1,200 MiB. Step C hardly helped the cross-shard writes, whose peak was 147 MiB of large blocks, 71 MiB in
mimalloc and 29 MiB of mapped files. Prepared writes are in no pool, and only the gateways' limits bound them.

The cost is throughput at a small budget: the reads committed 283 times in 4 s before, and 68 times after step A. With 64 unary
writes at once, gRPC's quota ended 1,243 calls while 11 committed.

Payments at 250,000/s with 1 GiB and two workers took 32.9 and 32.7 µs of server CPU after steps A to E, against 32.8 and 32.8 before.
They had 0 and 8,657 refusals, against 38,263 and 28,185. A sample of every hundredth refusal showed only the workers' backlog as the
cause, and no pool. One run after steps A, C and D, without sampling, had 31.5 µs and 68,281 refusals.

## Review

Steps B and E landed after the others. A review of all five found these faults:

| Fault | How it showed | Change |
|---|---|---|
| A front-end thread crashed in gRPC's `ExecCtx::Run`, without an execution context, under a load that exhausted the quota. | About 60 connections that sent writes of 4 or 8 MiB crashed a node with 256 MiB in four of six runs, and in none of six after the change. | `grpc::Slice` sets up no context when it frees a received slice, so a `grpc::ByteBuffer` drops the last reference. |
| Large scans completed as fast as a worker took them, so it sent no heartbeats and lost its shards. | Six of seven runs with scans had 20 to 113 unknown outcomes. None of seven had any after the change. | An iteration stops polling the stores after 4 MiB, and at most about 16 MiB wait. `WorkerIteration` tests it. |
| The packets of two failed peers filled a pool for the transport's timeout of 3 s. | By reading | Disconnected peers do not count against connected ones. |
| A large message counted only once the next one was queued. | By reading | The open packet counts. |

Store threads now wait on a condition variable. The simulator draws small pools for one seed in four, and 10,000 seeds passed.
Its transactions are small, so only the scenarios and the server tests aim at the limits on results.

The 260 MiB above was not reproduced. The writes and reads together peaked at 287, 326 and 331 MiB once LZ4's test of samples,
which had gained no CPU time, was removed. Freeing LZ4's buffer before an incompressible payload is allocated gave 282, 301 and 295 MiB,
in runs of 4 instead of 5 s. The test's own effect on memory was not measured. No simple cause of the rest was found, and
512 MiB was exceeded too, with 524. Raising the headroom from 128 to 192 MiB lowered that to at most 444 MiB in ten runs. The pools of 256 MiB are already at their
minimum; docs/configuration.md has the figures.

## Copies of large values

A packet over 256 KiB now reaches the transport without a copy and is never copied to grow, answers are not zero-filled first, and LZ4
did not copy an incompressible epoch (since removed). The guess that this would show in the CPU time was wrong. Milliseconds of server CPU in three
alternating runs of `tideline bench operations --workers 2 --shards 10`:

| 1 MiB | Before | After |
|---|---|---|
| Put, stream | 15.5, 15.0, 15.7 | 15.2, 15.4, 15.0 |
| Put, unary | 14.0, 14.8, 14.3 | 14.7, 13.5, 13.4 |
| Get, stream | 5.6, 5.2, 5.1 | 5.2, 5.4, 5.4 |
| Get, unary | 5.6, 4.4, 5.0 | 4.0, 5.5, 4.4 |

The profile of a remote put is flat. All user-space copies are 16%, socket calls 12%, context switches and wakeups 12%, page
faults 7%, checksums and the digest 7%, the log's system calls 6% and XOR parity 5%. The transport's thread has 43%, for about 2,300
datagrams that it sends and receives. Of a get, copies are 10%, and the TCP send is 8%.

## Closer to 256 MiB

The guess was that prepared writes caused the rest. Charging them, and the pieces and results that a decider holds, left the peak of
`SustainedLoadMemoryTest` with `run_load(20, 20)` (40 writes and 160 reads of 8 MiB) at 294 MiB. A temporary record of the call stack of each large block showed no single cause:

| At the peak of one node | MiB of capacity |
|---|---|
| Results in packets. A packet was charged only when the next message followed it, and the loopback buffer doubled. | 31 to 54 |
| Values that pieces had loaded, and completed reads | 28 to 50 |
| Open records, and their copies in the metadata of checkpoints | Up to 38 |
| Two largest items in each of the other stages | 15 each |

The last line is the pool's rule: a holder counts with at most half of the limit, so two holders can each exceed a pool of 4 MiB by 8 MiB.

| Change, each on top of the last | Highest node in each run, in MiB | Load average |
|---|---|---|
| Prepared writes are charged | 294, 292, 292, 308 | 45 to 62 |
| A large packet is charged when it is written | 286, 289, 280, 292 | 63 to 76 |
| Storage gets 32 instead of 48 MiB, and the heap keeps 2 MiB | 248, 272 | 91 |
| No holder adds anything to a full pool (not kept) | 215, 237 | 91 |
| **Instead, no holder adds an item over 2 MiB to a full pool; the heap keeps 4 MiB** | 233, 239, 227, 218 | 72 |
| The same on a quieter machine, with the rule left out for retained results | 217, 258, 256, 294 | 29 |

The stricter rule would let one stalled shard block all requests over 4 KiB. The kept one blocks only those over 2 MiB, and only at budgets whose pools one
transaction fills. It costs throughput at 256 MiB: 20 to 43 writes and 18 to 26 reads committed per run, against 26 to 86 and 28 to 62 before.

A limit on the bytes in the heap of large blocks would see every copy. It was not built, because a checkpoint's metadata stays in that heap until
the shard's next checkpoint, and could block large transactions for good. That metadata and the loaded values are still in no pool, and the mixed load still
exceeds the budget on the node that leads the reads. A busy machine hid that at first, because its clients offered less. The next step is to
charge loaded values to the leaders' pool, and to start no further load while it is full.

## Loaded values and checkpoint metadata

The step above was not built as planned. In the leaders' pool, a piece that has loaded 64 MiB would get its own output, and the other pieces of its
transaction, refused on an idle node. So loaded values have their own pool. A key is charged for as long as it exists, because locks and writes keep it
after its piece has run.

The size of a value is known only after the read. A result that does not fit is discarded, and its piece waits for a node-wide permit to exceed the pool.

| Rejected by reasoning | Objection |
|---|---|
| Reserve the maximum size before each read | A small budget would allow four concurrent reads of any size. |
| Start no load while the pool is full | Two pieces that have each loaded a part wait for each other, and reads in progress are unbounded. |
| Abort a piece whose values do not fit | Two large pieces of one transaction on one node would abort it at every resend. |
| Keep the permit, or its values, while holding or awaiting a lock | The lock's holder may need the permit for another piece. |

A store kept the metadata of its last checkpoint, with every open record, only to rewrite or send its manifest. It now reads metadata over 256 KiB from
the manifest file instead. The two changes were measured apart only once: the mixed load peaked at 230 MiB with the first alone.

The highest node in each run of `SustainedLoadMemoryTest`, in MiB, on 32 cores. The load average was 83 to 103 before and 94 to 173 after. A busy machine lowers
the peaks: the mixed load had reached 294 MiB at a load average of 29, so its figures here do not prove the bound.

| Load | 256 MiB, before | After | 512 MiB, after | 1 GiB, before | After |
|---|---|---|---|---|---|
| 40 writes and 160 reads of 8 MiB | 231 | 213, 204, 220, 232 | 292 | 527 | 492 |
| 80 transactions that each check 64 MiB, of four partitions | **316** | 130, 135 | 209 | 396 | 299 |
| 320 scans of 8 MiB | 139 | 134 | 201 | 397 | 433 |
| 500,000 writes of 1 KB to an isolated node | | 109 | 169 | | 245 |

The cost is the throughput of pieces that exceed the pool, since they run one at a time and no longer share values. The checks committed 560 and 720 times before, and
34 to 103 times after. A check of existence that keeps only the value's kind would need no permit, and was not tried.

On a quiet machine the mixed load did exceed 256 MiB: the highest node had 265 MiB in one run, and 239 and 247 in two more. Lower limits for small
requests (237 to 257, six runs) or for unread answers (229 to 246, four runs) changed little. Below 512 MiB, mimalloc now decommits after 1 ms instead of 25,
which gave 225 to 242 in six runs. Its cost in page faults was not measured. The margin is 5%, because every pool admits one transaction of 8 MiB.
