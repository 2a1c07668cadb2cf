# The layout of the store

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

## Remaining cost

RocksDB's table code, built by Debian with assertions, and its allocations take about 2 us. A table format of the
project's own, with a resident index, would remove most of that. LZ4 takes about 1.5 us. Tiering can keep up to about six
versions of a row that is overwritten often. While a large merge runs, the same tree does no small ones.
