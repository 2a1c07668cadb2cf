# The thresholds of memory, queues and disk space in 0.2.0

The manual listed these rules, but operators cannot set them and could not find their procedures among them. They are kept here with their
reasons. [admission.md](admission.md) and [memory-budget.md](memory-budget.md) have the experiments.

## Memory

Half of `memory_budget` plus 48 MiB is reserved: at least 224 MiB, and at most 768 MiB or a quarter of the budget if that is more.
Storage gets the rest. It gets at least 32 MiB, which a budget under 256 MiB takes from the reserved part. Of the reserved part, 48 MiB are for the program and the
remainder is for work in flight, which these limits bound:

| Limit, in MiB | 256 MiB | 1 GiB | 8 GiB | At the limit |
|---|---|---|---|---|
| Requests that gRPC is receiving | 32 | 128 | 1,024 | gRPC slows its clients, and then ends calls with `RESOURCE_EXHAUSTED` or `UNAVAILABLE`. |
| Requests over 4 KiB without a final answer † | 4 | 40 | 226 | `OVERLOADED` |
| Smaller requests and results in flight | 22 | 64 | 250 | `OVERLOADED` |
| Sends in the workers' queues | 8 | 80 | 452 | `OVERLOADED`, except for a small send of a client with none waiting |
| Unapplied and prepared work of all leaders, with its keys and locks † | 8 | 80 | 452 | New transactions wait in the queue. |
| Durable but unapplied epochs of all followers † | 8 | 80 | 452 | The follower stops receiving, and catches up later. |
| Unacknowledged epochs for peers † | 4 | 40 | 226 | The leader waits. |
| Unacknowledged requests and results for peers † | 4 | 40 | 226 | `OVERLOADED` if the results exceed 4 KiB |
| Packets that wait for a stalled worker | 32 | 64 | 250 | The oldest from peers are dropped, once they have waited for two election timeouts and at least 1 s. |
| Values and rows that leaders have loaded † | 4 | 40 | 226 | One piece at a time may exceed it, and the others wait. |
| Results that await confirmation † | 4 | 40 | 226 | Results over 4 KiB are dropped. |
| Results over 4 KiB that wait for a front-end thread | 22 | 64 | 250 | They are dropped; those of provisional answers from half of the limit. |
| Results of cross-shard writes, until the request id has stored them † | 2 | 20 | 113 | `OVERLOADED` if they exceed 4 KiB |
| Answers that clients have not read | 22 | 64 | 250 | The same, also for small results of the streams that hold most. A call that accepts no message for 1 s is cancelled. |
| Free blocks of 256 KiB or more | 4 | 40 | 226 | They return to the operating system. |

† Shards or peers share the limit. Each may add one item of any size until it holds half of the limit, and counts with
no more than that half. So every budget admits the largest transaction, and one stalled shard or peer blocks no other, except that a request or result
over 2 MiB also needs the total to be below the limit. A peer that has not
replied for 700 ms no longer counts against the others. Each replica may always use its equal part of the leaders' limit.

A smaller budget admits fewer large transactions at a time: at 256 MiB, a node leads one of 8 MiB. The table has the highest resident memory
among five nodes with that budget, 64 shards, two workers and incompressible values (`SustainedLoadMemoryTest`, on a busy machine with 32 cores; this release for the first row, and the predecessors of commit `2334fa5` for the others).

| Concurrent transactions | Peak in MiB, over all runs |
|---|---|
| 40 writes of 8 MiB, each over eight shards, and 160 reads of 8 MiB | 167 to 196 |
| 320 scans of 8 MiB | 134 |
| 80 that each check 64 MiB of values | 130 to 135 |
| 500,000 writes of 1 KB to a stalled shard | 109 |

The write buffers get at least 384 KiB per replica, and may exceed their share for that by 16 MiB plus a tenth of the budget. That covers
81 replicas with 64 MiB, 133 with 256 MiB, 637 with 1 GiB, and 4,096 with 8 GiB. More replicas get less each, and write smaller tables.

A leader sends an epoch of more than an eighth of the memory for work in flight only after its own log has synced it, which saves one copy, or once that log has stalled.

A budget under 256 MiB admits a transaction of 8 MiB too, but its copies then take the node beyond that budget.

## The fair queue

A new transaction starts at once if the worker that leads its first shard has time and the shard has its resources. Otherwise it
waits in that worker's queue, whichever node received it. Work that has begun, such as replication and the other pieces of a
transaction, never waits there.

The queue divides the worker's time equally among the nodes that have sends waiting, and each node's share equally among its
clients. A client is a stream, or a connection with unary calls. A send costs two units, plus one per operation and one per 256
bytes. So a small transaction passes a bulk loader's backlog, and a site that returns with a backlog takes only its share from the others.

The shards that a node has taken over from their preferred leader bring a backlog and a cold cache. While a worker's home shards have sends waiting too,
the others together get an eighth of its time, and otherwise all that is left. The equal shares apply within each of the two groups.

One rule refuses sends, for each client and shard separately:

- New sends are refused while the oldest waiting one is 100 ms old.
- For 50 ms after each refusal, or until the worker has had spare time for 5 ms, the limit is 5 ms. So a burst passes but an overload leaves no long queue.
  For a home shard, time that goes to the other group is spare.
- A send that has waited 2 s is refused.

The cause is whatever the oldest send waits for. A transaction is never interrupted, so one with 20,000 operations still delays
its worker's others by its own execution time.

A piece that has begun is refused only if its shard holds twice `max_unconfirmed_bytes`, or if the piece, its writes or its
results exceed 4 KiB and a memory pool is full.

A piece whose stored values do not fit in their pool waits for the node's overdraft permit, with which one piece at a time may
load its full 64 MiB. Shards get the permit in turn, and give it to their oldest transaction. A piece releases it, and those values, when it has run or must wait for a lock, so
these waits cannot deadlock. A piece needs neither for about 4 KiB of values, or 256 bytes per operation.

## Work that waits for another shard

What waits for a slow or failed shard must not take the memory that the other transactions need. A shard's **stall limit** is a quarter of
`max_unconfirmed_bytes`, or half of a replica's equal part of the leaders' memory if that is less.

| Work | Rule |
|---|---|
| A piece that waits for an overdue lock or write | It frees its scanned rows. If the shard's other pieces exceed the stall limit, it is aborted at once as `lock_timeout` or `dependency_timeout`. |
| A write that depends on an overdue write, or follows one on its key | It waits if the shard's unresolved writes exceed the stall limit. If its transaction holds locks elsewhere, the origin retries it instead. |
| A send that finds the node's window of requests full | It may use a reserve of an eighth of that window. The sends that touch one shard get at most three quarters of it. |
| A send with results whose stream expects its limit of results | The node sets it aside, up to 4 MiB per stream, and goes on reading. Sends to the same set of shards form a group, and each group may start up to 16 from a reserve. A group that has finished nothing for 500 ms no longer counts against the others, and is refused as `request_memory` at seven eighths of the stream's limits. |

## Disk space

Ten times a second, each node measures the free space of every volume that holds its data directory, `data/`, the log or a shard, and
tells all nodes whether it is short. A write is
refused if any running replica of any of its shards is, because a leader's writes fill its followers' disks too.

| Free space | Refused | Still served |
|---|---|---|
| Below the reserve | Transactions with a put, append, add or stamped put | Deletes, reads, look-ups and resends of stored request ids |
| Below 128 MiB, or an eighth of the reserve if that is less | All writes | Reads, look-ups and resends of stored request ids |
| Below an eighth of that: the disk is full | All writes | The same, but an idle leader logs no clock, so a cut-off site serves a local read of such a shard only by itself |

The reserve is what the log may still grow until `log_retention`, plus the write buffers, plus the three largest replicas, which
compactions may rewrite at the same time, plus 512 MiB. It is at most half of the file system. `disk_reserve_bytes` and
`is_disk_space_low` report it, and the log has a line for each change. Writes resume when an eighth more than the reserve is free.
Each volume with a log or a shard needs the whole reserve. The status and the metrics describe the volume that is shortest of space, and `status` warns
while one is below its reserve. Pins write nothing below 1.5 times the reserve, and give up their space
below 1.25 times.

A replica stores a snapshot beside its old tables, so a transfer first reserves its manifest and the tables that it lacks on that shard's volume. Transfers run at the
same time only above the reserve. One alone may use the reserve, except for the write buffers and the level that refuses all writes, so writes can be refused until
the old tables are removed. A transfer that is smaller than that level leaves only its own size, or a quarter of the level. If it does not fit even then, it removes its files, logs the space that it needs, and waits until the volume has it.
Missed epochs from a leader's log are accepted while they fit beside the write buffers, the open records, the reservations of transfers and compactions, and half of the level
that refuses all writes. Then they wait too, and after 5 s the replica asks for a snapshot, which may be smaller. It continues with whichever fits first.
A catch-up that has written half as much as is still free for tables asks for a snapshot at once. If that does not fit, further epochs must also leave room to compact the largest replica, because they may be overwrites.
While the shard has confirmed nothing for a second, it may need this copy, so the catch-up waits for that room only while the node's checkpoints and compactions run. A replica that continues from the log removes its partial snapshot.
A node that starts with less than 128 MiB free on a volume first removes the partial snapshots and unreferenced tables there.
If the log is there, it also removes the oldest segments that checkpoints cover, until 128 MiB and the budget of the write buffers are free. It keeps the first epoch that no checkpoint
covers, and all later segments. If that frees too little, it exits with "No space left on device" and the path, and loses nothing: add space and start it again.

With less than 512 MiB free, or the reserve if that is less, the log reuses its oldest segments instead of growing to `log_retention`, so reads use up no space.
While writes are refused, a busy store flushes its deletes and compacts its garbage as early as an idle one does otherwise, and an idle one compacts once its garbage exceeds a sixteenth of its live rows.

A compaction reserves its output on its shard's volume too, and leaves the space of its manifest and the write buffers, and a margin for the log. If it does not fit, it waits for the other writers,
or merges fewer tables. If the space shrinks while it runs, it removes its output and tries again later. Reads are slower while compactions wait.

To keep writing while one node's disk is full, stop that node: it no longer counts after 3 s. A node still exits if a write fails,
as when another program fills the volume. Give it a volume of at least four times `log_retention`.
