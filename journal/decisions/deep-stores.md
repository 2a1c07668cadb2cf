# Stores that stay level as they deepen

Shards of 3.5 GB showed four cliffs: a node that had missed 65 MB received 3.9 GB, random request ids halved the throughput once their filters exceeded memory, a follower fell out of the log
behind one long merge, and a shard had 2,003 files. All times below are from a machine with load averages of 50 to 170 on 32 cores, unless stated, and each is one run. Counts repeat; times do not.

## Catch-up

The log is shared by all shards, has 16 bytes of index for each epoch, and is read whole at each start. So simply keeping more of it fails three times.

| Option | Verdict |
|---|---|
| Keep old segments, with an index on disk | A shard has a small epoch in every other frame, so its catch-up reads the whole log in random pages, once for each shard. One lagging shard keeps the log of all. A start needs a second kind of segment |
| Send only the runs that are newer than the copy's checkpoint | Replicas merge on their own, so a merge across that checkpoint spoils it |
| **Copy the needed epochs to per-shard files when a segment is recycled** | One more read and write of the log, only during an outage. Reads are sequential, memory has one entry for each file, and recovery is unchanged |

Checkpoints cover these epochs, so the files are a cache: they are not synced, and damage ends in a snapshot. They also replaced the rule that let the log grow during a snapshot transfer, whose index could
reach its limit and force a second snapshot.

There is no setting. The files go when they exceed the shard's tables, since a snapshot is then the smaller transfer, or half of the spare disk space. A purge drops them [after an hour](plain-items-and-history.md#purges-during-an-outage).

In a local cluster with a `log_retention` of 4 MiB, a node that was down for 15 s at 15,000/s installed no snapshot. From its start to the end of the run it received 65 MiB and logged 46 MiB, both with the live traffic.

Two outages of 20 minutes, with `scripts/benchmark_depth.py outage`. Both audits passed.

| Rate; stores before it | Snapshots | The node received | Remark |
|---|---|---|---|
| 50,000/s; empty | 2 | 5,401 MiB, for 5,210 MiB on its disk | All 61 million transactions were confirmed. The missed log probably exceeded the tables, since the other run logged 98 bytes for each transaction, and these tables have 90 |
| 8,000/s on two shared cores; 120 MiB each | 0 | 1,308 MiB, and it logged 883 MiB, both with the live traffic | 2.5% of the arrivals were abandoned. Why the node received half again as much as it logged was not examined |

A first run was void: after ten minutes, the controller replaced the absent copies. The script now sets `--repair-delay`.

## Merges of three sizes

A family ran one merge at a time, and found its inputs again by their distance from the oldest run. Now a merge claims its inputs by the id of their first table, and a merge of a smaller size may take newer runs meanwhile.
Each size has its own threads. A thread reserved for small merges would not have sufficed, because the family itself was blocked.

The pace rises only for runs of about the size of a merge's inputs. Counting all newer runs would run every large merge at full speed.

The first version planned again, when its thread started, within the limit of its size. The part of a large window that fits on a full disk is small, but was then not found, and the job was queued forever.

## Filters

A split-block filter sets one bit in each of eight words, so any subset of the words is a filter too. Of 16 bits per id, each word costs 2 and passes 42% of the absent ids. A store therefore keeps as many words of each table as
minimize the expected reads: all of a small run's, and few of a large one's. That needs no new format, and shrinking reads nothing. Folding blocks together was the alternative, and passes 32% at 4 bits, where two words pass 17%.

Filters of ids that every write tests may take three quarters of the row caches. Both live in one pool of blocks, because that pool returns nothing to the system. When that is not enough, a leader merges its poorly filtered
runs three at a time, if that saves a tenth of a read per id.

    build/storage_benchmark DIRECTORY --replicas 1 --accounts 40000 --rate 100000 --opaque --random-ids \
      --memory 48MB --log-retention 64MB --interval 20 --intervals 10

One leader, with its pages in the page cache. Both versions ran at the same time. CPU is in us per transaction, for three such leaders, without the log.

| Tables; their ratio to the memory | 160 MiB; 3 | 480 MiB; 10 | 1,420 MiB; 30 | 1,580 MiB; 33 |
|---|---|---|---|---|
| Random ids, before: file reads per transaction | 0.02 | 1.34 | 12.8 | 2.3, just after a merge |
| After | 0.02 | 0.05 | 0.23 | 0.34 |
| Before: read threads; worker | 2.9; 5.8 | 61; 12.5 | 213; 15.4 | 54; 10.9 |
| After | 3.0; 5.8 | 6.5; 10.1 | 10.9; 16.4 | 16.3; 20.8 |
| UUIDv7, before; after: all threads | 19.5; 18.2 | 21.5; 23.1 | 24.6; 26.8 | 22.9; 22.4 |

The worker now pays most: it probes about 30 runs, and has lost most of its row cache. The benchmark's peak RSS was 171 MiB instead of 125, with 14 more threads and without the server's allocator settings. A filter under 64 KiB is on the heap,
so a budget this small does not really trade that memory.

The first version let the filters of ids use up the share of the items' filters before they borrowed. Items then went unfiltered, and 20% of the reads left the worker.

## Reads

- Point reads stay batches of 16 that start all their disk reads at once, now on 10 to 16 threads. io_uring was not tried: containers often forbid it, and the storage simulation could not see it. With a quarter of a read per payment, the reads are no longer the limit.
- With evicted tables, a small budget's two scan threads were the limit: statements queued for seconds. Every node now has eight, and a small budget limits the work of each instead. In the first 40 s of a run with `--evict`, the p99 of reads and statements fell from 728 to 14 ms.
- Open tables were kept until they were destroyed, so old ones could hold the whole budget. They are now evicted by second chance.

## Files

Flushes of time-ordered ids are concatenated, and never rewritten. Beyond 256 small tables, a store now merges further ones once into tables of full size. So a store has at most a few hundred files more than its size needs, and one with a short retention
pays nothing. In the run above, that made UUIDv7 dearer: over the whole run, compactions took 6.2 us instead of 4.9. A node with 3.6 TB still has about 56,000 files, whose footers a start reads.

## Flushes

A flush's profile is flat: the largest function, the column encoder, has a seventh of it, and no change of the table writer was estimated at more than 0.1 of the 18 us per payment. None was made.

## Memory under a retention

[An earlier run](retention.md#measurement) at 250,000/s grew by 1 to 2 MiB/s, summed over five nodes. Two local runs at a tenth of that rate, with a retention of 10 s, separated the parts:

- While the log grew towards `log_retention`, its index was two thirds of the growth: 77 of 115 MiB in 90 s. It stops with the log, or at 2% of the budget.
- With a log of 16 MiB, tables, filters, caches and buffers were flat for five minutes. One node still grew from 206 to 213 MiB in 200 s, spread over the allocator's heaps of about ten threads, of which pools add more on demand.

No leak was identified, and none was ruled out. With 40 million accounts, resident tables also grow until replaced balances are merged, up to their share of the budget.

A sampling heap profile of one node settled that for the small blocks. At 3,000/s with a retention of 5 s, the live blocks of `operator new` stayed between 8.2 and 8.8 MiB for six minutes, while the five nodes' RSS still rose by 0.4 MiB a minute each.
The largest steady growth, about 20 KiB a minute, was the capacity that the buckets of `DurabilityTracker` keep. Those buckets, the block pool and the allocator's heaps all keep their peaks, so RSS rises with each new peak. Nothing was changed.

`benchmark_depth.py retention` then ran for 30 minutes at 250,000/s, with a retention of two minutes, random ids and a million accounts. Sizes are the sums over five nodes, in MiB.

| Second | 241 | 362 | 734 | 980 | 1,221 | 1,463 | 1,706 |
|---|---|---|---|---|---|---|---|
| Tables | 6,422 | 6,385 | 5,883 | 6,571 | 6,312 | 6,395 | 6,392 |
| Logs | 9,699 | 9,834 | 9,781 | 9,695 | 9,778 | 9,791 | 9,752 |
| Resident memory | 7,255 | 7,326 | 9,118 | 10,535 | 10,489 | 10,421 | 10,394 |

- From second 440 to 900, while other jobs loaded the machine most, the cluster was overloaded and confirmed 214,000/s. Memory rose then, and fell slowly for the remaining 15 minutes.
- The median second's excess was 10 ms (p50) and 77 ms (p99) before that, 10 and 78 ms after it, and 15 and 85 ms in the last five minutes.
- **The audit failed**, with 806,270 errors and totals that differ. The generators resolve unknown outcomes only at the end of a run, when the ids from the overload had expired. The ten errors that it prints all have this cause; the others were not seen.
  So this run says nothing about correctness.

## Throughput by depth

`benchmark_depth.py uuidv7` and `random`, once each on a quiet machine. The stores are filled with 4 GiB of memory, and measured after a restart with 256 MiB and evicted tables. Both runs reached their time limit before the greatest depth and the rebuild.

| Ids | Empty | One depth | Three times that |
|---|---|---|---|
| UUIDv7 | 51,050/s, 104 us | 227 MiB: 39,428/s, 160 us | 556 MiB: 40,282/s, 147 us |
| Random | 54,350/s, 114 us | 403 MiB: 33,590/s, 197 us | 1,167 MiB: 32,104/s, 243 us |

Both miss their targets of 90% and 70%. No follower needed a snapshot. The loss is a step from the empty store, and hardly grows with the depth. Statements that read evicted history, and merges left from the fill, are suspects; neither was profiled.

## One shard of 10 GB

Filling it through a cluster with 512 MiB ran at 4 MB/s on a busy machine. So a program that is not part of the project wrote 95 to 101 million ids and their history through `DiskShardStore`, with its merges,
and these tables were linked into all three copies as their oldest runs. Each cluster had eight cores of a quiet machine and 512 MiB for each node, and its tables were evicted every 2 s.
The four ran at the same time, `opaque` for 20 s, with 130,000/s offered and then with 190,000/s. All audits passed.

| Ids | Empty | 10 GB | Share | Server CPU, us: empty; deep |
|---|---|---|---|---|
| UUIDv7 | 95,382; 95,796 | 66,400; 68,081 | 70%; 71% | 46; 67 |
| Random | 75,189; 78,301 | 36,002; 35,132 | 48%; 45% | 56; 144 |

Both miss their targets of 90% and 70%. On a busy machine, with six cores, the shares were 82% and 36%. The previous code had 89% and 55% there, at 200,000/s offered, when storage still had 208 MiB of the budget instead of 144.

- **UUIDv7.** The scan threads take 16 s instead of 2, for statements that read evicted history from several runs. The worker also pays more for each transaction, which was not explained.
- **Random.** The filters get about 44 MB, under 4 bits for each id, and the read threads make about 2.5 file reads for each transaction. A ribbon filter of that size would pass less than half as many ids,
  but needs a new format. The worker's probes of 14 filters took about 3 us for each transaction, in spite of their prefetches.

A model of the run sizes and filter words, for 50 to 150 million ids, compared rules for poorly filtered runs. The second was chosen. Its gain was not measured by itself on a store.

| Reads; rewrites for each id, with filters of | 30 MB | 60 MB | 200 MB |
|---|---|---|---|
| Three runs, if that saves 0.1 reads | 0.83; 3.7 | 0.33; 3.7 | 0.03; 2.6 |
| Two runs within a factor of 3, 0.1 reads | 0.64; 5.2 | 0.27; 4.4 | 0.03; 2.6 |
| Three runs, 0.02 reads | 0.80; 4.1 | 0.34; 4.4 | 0.03; 4.0 |
| Two runs, 0.02 reads | 0.57; 7.1 | 0.23; 6.4 | 0.03; 4.0 |

After [bug 311](../bugs/311-rebuild-is-slow-under-a-small-budget.md), a wiped copy received 147 MB/s for 20 s at 50,000/s on the quiet machine. On the busy one, all 10 GB took 108 s, which is 93 MB/s.

No run on this machine passed an audit through a crash, a split and a rebuild of this shard. One served through a split and a crash, but reached its time limit during the audit. Two with a crash and a rebuild were stopped for lack of disk space.

## The same shard on separate machines

The question: does one shard of 10 GB, filled by real payments, pass its audit through concurrent merges, a crash, a split and a rebuild, with 512 MiB and evicted tables? And does storage's smaller share of that budget explain the loss with UUIDv7?
One machine lacks the disk space for three such copies and their merges. The smallest cluster that answers it has three servers and one machine for the generators, each with eight cores.

Three sites had one virtual machine each, with round trips of 70, 90 and 145 ms. Their traffic went through tunnels that use their cores, and their speeds can differ by a factor of two. The build had no profile.
Payments filled the shard at only 8 MB/s, so it got about 41 million of them with UUIDv7 ids, and an import of a million rows of 4 kB, which is 4 GB of the 10.1 GB. Then the nodes restarted with 512 MiB, and all tables were evicted every 2 s.

| Step, one run each | Result |
|---|---|
| `opaque` at 20,000/s for 270 s, with a wiped follower and then a crash of the leader | **The audit passed**, and all were confirmed. The p99 excess was 100 ms, and the highest 0.9 s. Two nodes counted a concurrent merge. |
| The rebuild | 10.5 GB in 114 s, or 92 MB/s, against an aim of 150 |
| A split in that run | Refused, with the cause. It needs the shard's size beyond the reserve, so a volume of over three times the shard, and these had 24 GB. |
| The same load for 120 s, with a split | The data was moved to a sparse file system that reported 64 GB. **The audit passed**, and the split delayed payments by up to 1.2 s. |
| Afterwards | The replicas of both shards were equal. An export had the checksum of the imported rows, and 12,143 history rows from before the faults were all there. |
| Highest resident memory | 473 MiB, on the leader during the split, an export and `compare-replicas`; at most 312 before |

An export and a comparison kept the old tables, so the disk use rose to 16 to 19 GB. It began to fall when they ended, and the run ended before the stores had shed all foreign rows. Random ids were not run.

| `opaque` for 12 s, with 190,000/s offered | Confirmed each second |
|---|---|
| Empty, 512 MiB | 98,071; 80,430 |
| 10 GB, 512 MiB, of which storage has 144 | 64,083; 48,567 |
| 10 GB, 640 MiB, of which storage has 224 | 58,310; 59,189 |

That is 63% of the empty store's mean, against an aim of 90%. The guess that storage's smaller share explains the loss was not confirmed: 80 MiB more gave 66%, which is within the noise. So the shares were left alone.

## Erasure on real nodes

After `erase --wait`, no file of a local cluster had the values in five cases: a store that was damaged and rebuilt before the erasure, or during it, a wiped disk, a split followed by a move,
and a node that was down for 50 s. That node installed no snapshot.

## Found by expiry in the storage simulation

Two of five shards there now get horizons and purges, and half of the seeds slow merges of all sizes. The first 200 seeds found two faults:

- A table whose rows had all expired before any manifest named it, as after a snapshot, was never marked obsolete. Its file stayed until the next start, also after a purge.
- A read of an expired item cached its absence, and a read at a clock before the expiry then took that from the cache.

A test of erasure found a third. A store that was rebuilt in a running node replayed the erased values into the log, but inherited the completed purge of its predecessor. `LogPurger` now tracks stores, not shards.

## Tests that changed

`LogTest`, `SlowTransferTest` and `DiskSpaceTest` bounded `log_retained_bytes`. They now bound its sum with `log_catch_up_bytes`, by the same limits.
