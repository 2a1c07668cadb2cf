# The layout of the store

The sections up to [The second design](#the-second-design) describe format version 1, whose table files were RocksDB's.
[History tables](history-tables.md) and [column pages](column-pages.md) later changed the runs and the pages.

## Problem

At 1,000,000 transactions/s the store gets 8 us of CPU per transaction: about 10 row writes over three copies, two
reads, and 0.02 scans. Earlier probes of a RocksDB database gave 5-8 us per row with its defaults, and 0.95-1.4 us with
sorted ingestion and lazy tiering, plus 0.7-5.5 us per negative look-up. Even the best of these spends the whole
allowance on writes.

## Design

RocksDB provides the table files: index, compression and checksums. The tree above them is the project's own. Once rows
are packed into pages, RocksDB's compaction cannot merge them, and a database would add only a second manifest and the
cost of opening 192 of them. A database with ingestion was not built here; the nearest measured option is the second row of
the layout table.

| Part | Choice | Reason |
|---|---|---|
| Writes | Appended to huge-page blocks, and radix-sorted by a background thread | A follower's write is one sequential copy |
| Item keys | Prefixed with 4 bytes of the partition's hash | Sorting and merging compare integers, and a partition stays contiguous |
| Request keys | A tree of their own, ordered by id | Time-ordered ids give almost disjoint runs, which a range test excludes and which are rarely merged |
| Pages | About 4 KB of rows in one RocksDB entry | RocksDB's cost per entry is shared by dozens of rows |
| Filters | Own split-block Bloom filters, of keys and partitions | The worker tests them inline, with prefetching, and a scan skips runs |
| Compaction | Tiers of 8-14 runs, varying by shard | Rewrites grow logarithmically, and shards do not compact together |
| Checkpoints | The largest buffer, when the node's buffers reach their limit | They stagger themselves, at about twice the mean buffer size |
| Row cache | Linear hashing, one cache line per row, leaders only | It grows and shrinks without a pause |

## Method

    ninja -C build storage_benchmark
    build/storage_benchmark DIRECTORY --replicas 6 --rate 50000 --memory 630MB --log-retention 315MB

The benchmark runs one node with a third of its replicas leading, 625,000 accounts per shard, and the rows, reads and scans of
`payments`. Most runs used 3, 6 or 12 replicas with the memory and the log scaled in proportion, at up to 3.2 times the
target rate per shard, to reach compactions sooner. CPU is thread time per transaction for all three copies, without the log.

**Every run shared the 32 cores with other work, at load averages of 44 to 150, and each figure is one run.** CPU times
include preemption and contended caches. They need to be measured again on an idle machine.

## Steps

us per transaction, as the mean of three or four 10 s intervals:

| Version | Worker | Flush | Compaction | Reads | Total |
|---|---|---|---|---|---|
| First: `absl::flat_hash_map` as the buffer's index, block cache, 8-pass sort, glibc's allocator (load 44) | 3.2 | 3.9 | 2.3 | 3.4 | 12.8 |
| Own index, no block cache, 2-pass sort, mimalloc, no scans of the merchant (load 108) | 2.6 | 5.9 | 2.2 | 2.6 | 13.3 |
| Prefetches kept, iterators reused (load 129) | 2.1 | 3.4 | 2.5 | 2.0 | 10.1 |

The changes within a row were not measured separately. The target of 8 us is not met. With all 39 replicas at the target
rate, before any compaction, the total was 9.0-9.9 us (worker 3.3-3.6, as its batches are smaller), and the
oversubscribed machine held only a third of that rate.

Wrong guesses:

- The second version made flushes slower, and the new sort was suspected. In fact GCC had deleted the calls to two
  helpers that only prefetched, as functions without effect. `prefetch_memory` prevents that.
- RocksDB's block cache was expected to help scans. Their pages are rarely read twice, and even reads that do not
  fill the cache update it.
- Flushes at nice 5 and compactions at nice 10 starved on the busy machine. Runs piled up, the limit of open tables was
  reached, and reads cost 15-33 us per transaction (random ids, 64 MB). They now run at nice 2 and 5.

## Layouts

Five concurrent runs of 3 replicas and 35 s of offered load. The slower ones completed fewer compactions, so compare flushes and reads.

| Layout | Flush, us | Reads, us | Flushed bytes per transaction |
|---|---|---|---|
| **Pages of 4 KB, LZ4** | 3.8 | 2.4 | 299 |
| One RocksDB entry per row, blocks of 4 KB, LZ4 | 6.5 | 2.8 | 395 |
| Pages of 4 KB, uncompressed | 3.1 | 2.5 | 511 |
| Pages of 8 KB | 3.8 | 2.6 | 285 |
| Pages of 16 KB | 3.7 | 4.2 | 284 |

Compression costs 0.7 us and saves 41% of the disk's space and bandwidth, which end before the CPU does.

## History beyond memory

With a budget of 64 MB, 3 replicas, 60,000 accounts each and time-ordered ids, tables grew to 602 MiB at a steady
50,000 transactions/s per shard. The total was 11.9 us in the first 10 s, and then 17.9, 19.7, 21.0 and 20.0. So the cost is not
flat: with buffers of 2 MB there are three tiers, and a scan reads more runs. Peak RSS was 122 MiB, of which the
budgeted parts were 37 MiB, so a very small budget does not cover the libraries and the allocator. Larger ones held:
569 MiB of 630, 1,185 of 1,260, and 2,950 of 4,096.

## Memory and disk per stored byte

| Quantity | Measured |
|---|---|
| Rows written (partition, item, value) per transaction and copy | 187 B |
| Tables per transaction and copy, request id included | 100 B when flushed; 84 B after compactions |
| Disk per row byte written | 0.45-0.54 |
| Filters, on the leader only | 5-6% of its table bytes |
| Row cache, on the leader only | 107 B per small item (85-170 B by the table's load factor) |

At 1,000,000 transactions/s the three copies keep about 250-300 MB/s, so 60 GB last 3 to 4 minutes. The benchmark's history
entries have 8 random bytes in 50; incompressible ones would take more. At 250,000/s a copy grows by 1.8 TB a day.
Filters are optional: a run without one costs one page read per look-up.

## The second design

In the whole system, storage took about 12 us per transaction against a target of 4, log included. **The target is missed: it
takes 7.2.** Flushes also came in bursts of three cores or more.

    build/storage_benchmark DIRECTORY --replicas 9 --rate 40000 --memory 1600MB --log-retention 470MB --interval 30

The figures are us per transaction for three copies, in the second interval, which has the first wave of compactions. Later
intervals compact a third less and scan a quarter more. The runs had 7 cores of the development machine, at load averages of 8 to 25.

| Three alternations | Worker | Flush | Compaction | Reads | Log | Total |
|---|---|---|---|---|---|---|
| Version 1 | 2.39-2.42 | 2.88-2.99 | 2.92-3.00 | 2.45-2.59 | 1.72-1.82 | 12.6-12.8 |
| Version 2 | 1.54-1.58 | 1.50-1.58 | 1.54-1.75 | 1.13-1.18 | 1.30-1.34 | 7.1-7.3 |

Each step adds to the one above it, and is one run:

| Step | Worker | Flush | Compaction | Reads | Log |
|---|---|---|---|---|---|
| Version 1 | 2.37 | 3.04 | 2.96 | 2.52 | 1.78 |
| Own table files with a resident index (a noisier run: the worker and the log did not change) | 2.59 | 2.79 | 2.57 | 1.86 | 2.11 |
| Prefetches in bursts; no look-up for an id above all stored ones; a sort in cache-sized buckets; no LZ4 for requests | 1.68 | 1.84 | 2.09 | 1.48 | 1.71 |
| Scans share a wakeup per millisecond; paced checkpoints | 1.58 | 1.84 | 2.11 | 1.15 | 1.76 |
| Cheaper syncs (`log.md`); the chain index reuses the key's hash | 1.45 | 1.83 | 2.02 | 1.07 | 1.23 |
| Row deltas instead of LZ4 for small rows | 1.43 | 1.53 | 1.50 | 1.11 | 1.30 |

### Prefetches must be adjacent

A prefetch that misses the TLB blocks retirement until its page walk ends. With random lines in 512 MB of huge pages and 130 ns of
other work per line, a prefetch between that work cost 155 ns. In bursts of 8 it cost 70 ns, and in bursts of 32, 30 ns. So the row
cache, the chain index and the sort collect their addresses first. The row cache's prefetching fell from 0.62 to 0.14 us.

### Compression

Pages of `payments` from a running cluster. Cells are the size ratio and ns per byte.

| Codec | Items | Requests |
|---|---|---|
| LZ4 | 0.55; 1.7-2.0 | 0.76; 1.5-1.8 |
| LZ4, acceleration 8 | 0.66; 1.1-1.2 | 0.82-0.88; 0.9-1.2 |
| Row deltas, scalar | 0.55; 0.7-0.8 | 0.84; 0.6-1.0 |
| Row deltas, `pext` | 0.55; 0.6 | 0.84; 0.3-0.6 |

The kept version uses `pshufb`, because `pext` is very slow on AMD before Zen 3. It takes about 0.4 ns per byte in the benchmark.
Text and large values need LZ4, so every 32nd page tries both.

### Bursts of flushes

Shards with equal traffic reached the log's limit within a third of the period, about four per segment. They now take turns
from the start (`checkpoint_pacing.h`), which also makes the write buffers reach their steady size in one period, at half the
former peak. Pacing was not measured by itself. With the table format and the yields, the p99 excess of a cluster on 7 cores at
70,000/s fell from 103 to 49 ms, and the servers' memory from 4.9 to 4.2 GB (one pair of runs).

`SCHED_IDLE` was not used: an unprivileged thread cannot leave it when a backlog builds up, and one that is preempted with a lock
blocks a worker. Background threads instead yield every 150 us, outside locks. The p99 excess at 120,000/s on 7 cores was 39, 89 and
150 ms without that, and 64, 44 and 72 ms with it, alternately. That is within the noise of the machine.

### What failed

| Attempt | Result |
|---|---|
| A tree of losers with branch-free matches instead of the merge's heap | 8.3 instead of 8.6 ns per compacted byte. Most comparisons are ties of the prefix, within one partition |
| Prefetching the next block's pages during the sort's first pass | No change |
| Sort memory in `thread_local` storage | Each of four threads paid the page faults. One per node: 2,400 to 490 faults/s, and 2.2 to 1.8 us per flush in a cluster (one run) |
| Point reads share wakeups for 250 us | 8,000 to 5,700 context switches/s, but no measurable CPU. Kept, because scans need the same mechanism |

The table format was expected to give 2 us, and gave about 1.3. LZ4 and serialized TLB misses were the larger costs.

### History of ten times the budget

Five nodes with 256 MiB each, 15 shards, one worker per node, 1,000,000 accounts, on 7 cores with their clients. That is too few
cores for 250,000/s.

| Quantity | Measured |
|---|---|
| Four runs of 130 s at 90,000/s, up to 2,200 MiB of tables per node | 89,964-90,021/s, no refusals, audits passed. In the last, no measured second was below 87,500. Server CPU: 48, 51, 50, 50 us |
| Tables per transaction and copy, with ids and accounts | 80 B |
| Peak RSS per node | 265-278 MiB with half of the budget for storage. Storage now gets 48 MiB less: 167-180 MiB in a run of 80 s, on later protocol code |
| The allocator's 30 s of retained memory | 100 MB per node, so budgets up to 1 GiB retain it for 0.5 s |
| From a start after `kill -9` until `status --wait` returns, with 2,850 MiB of tables and a log retention of 400 MiB | 1.5-1.8 s |

Old statements were measured at 80,000/s while the tables grew from 2,200 to 2,850 MiB, with their pages dropped from the page cache
every 2 s. A statement then read about 10 pages from the disk, and had a median provisional latency of 7.6-8.7 ms.

| Provisional latency of deposits, three alternations | p50, ms | p99, ms |
|---|---|---|
| No statements | 2.7, 2.8, 2.7 | 8.7, 13.4, 9.9 |
| 2% statements | 2.9, 3.0, 2.9 | 14.3, 15.5, 15.1 |

Nothing else waits for a statement's disk reads, so the difference is probably their competition for the 7 cores. That was not isolated.

### Catch-up that outlasts the log

A snapshot's checkpoint could already be seven eighths of the retention old when its transfer began. The follower then needed the
next snapshot, which could be as old. The log now keeps what a follower needs next, up to four times the retention. Keeping it without
a bound was rejected: the log is shared, so one shard's transfer would retain the writes of all shards. A longer transfer still needs
further rounds, which reuse the tables that the follower has.

### The documentation of what storage relies on

| Source | Finding |
|---|---|
| fsync(2): a directory entry needs a sync of its directory | A snapshot's tables were renamed between two directories, and only one was synced. Fixed |
| `O_DIRECT` and buffered access to one file need not be coherent | Followers' log reads are buffered, and a stale page would have counted as corruption. A mismatch is now checked on the disk |
| open(2): `O_DIRECT` must not run concurrently with `fork` | The storage code never forks |
| sync_file_range(2): no durability, and it returns write errors | It only paces writes, and its result is checked |
| Multigrain timestamps of Linux 6.13 | See `log.md` |

## Remaining cost

No part dominates. A flush spends 0.65 us on sorting and gathering rows, 0.2 on the codec and 0.35 on pages and filters. A scan
costs about 55 us, mostly cache misses after its wakeup. Every further tier of compaction adds about 1.3 us, so a store of terabytes
pays for about four. Tiering can keep up to about six versions of a row that is overwritten often. While a large merge runs, the same
tree does no small ones. Not tried: larger tiers on followers, and an arena for the allocations of a scan.

## 250,000/s with a small budget

On `bec2561`, with 2 million accounts, 64 shards and a contended host, 10 s at 250,000/s held with budgets of 8 GiB and 512 MiB. With 256 MiB
the cluster confirmed 125,000/s and refused the rest; the cause was not isolated. So this store has not shown that rate with a history of ten times the budget.

The cause was the write buffers: 21 MB for 38 replicas force about 100 checkpoints a second on each node, a stall of the disk fills them within 100 ms, and a
leader refuses work as soon as they are full ([a laxer rule failed](admission.md#riding-out-a-late-checkpoint)). With 512 MiB,
300 s at 250,000/s had 274,058 refusals, all in a phase in which every table was evicted from the page cache each second. Statements then read about 40,000 pages a second,
and the mean log sync rose from 1.6 to between 3 and 7 ms, because all five nodes share the disk.
