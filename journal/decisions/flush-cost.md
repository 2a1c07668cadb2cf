# The cost of flushes and merges

## Problem

Flushes took 2.7 us of the servers' 17 per transaction of `payments`, statements 0.6, and the workers' share of the store 1.2. The aim was half of each. **It is missed: flushes fell by 20 to 30%, compactions by 20%, and the other two not at all.**

A transaction writes about 11 rows over its three copies, so a row cost 245 ns. The estimated limit is about 60 ns: one sequential pass over its 85 bytes, 2 to 3 random cache lines, 150 instructions of encoding,
and the kernel's write. The profile was flat, and most loops had a branch on each row that could not be predicted.

## Design

The format of tables is unchanged, and so are the bytes flushed (187.8 per transaction in the benchmark).

| Part | Before | Now |
|---|---|---|
| Order | Items by key, so the two families alternated in the writer | By family, and then by key. Each bucket has one family |
| Sort key | The key's first 8 bytes, of which 4 are equal for all partitions | The partition's tag and a **guess**: the item's first bytes, or its stamp's clock. Neighbors with one tag are compared once, and a group is sorted by whole keys only if the guess was wrong |
| Request ids | Their first 8 bytes, which tie within a millisecond | The 8 bytes after the prefix that a sample of them shares |
| Sort memory | Two arrays of all rows, retained for one flush at a time | Chunks of buckets, filled in the first pass, and retained for all flushes within the same budget |
| Filter hashes, item summary, clocks | For each row, with a binary search of strings | For each page. A cache of item names and clock ranges skips the search |
| Shapes of a column | A list for each shape, through memory | Bitmaps from vector comparisons |
| Merge | A heap, which compared whole keys at most levels, because a partition's rows tie | A tree of losers with offset-value codes, over pages that are decoded in batches of 32 rows |

## Measurements

    build/storage_benchmark DIRECTORY --replicas 3 --rate 60000 --memory 1500MB --intervals 1 --interval 12 --checkpoint-transactions 240000
    build/storage_benchmark DIRECTORY --replicas 3 --rate 60000 --memory 1500MB --intervals 1 --interval 25 --checkpoint-transactions 24000 --accounts 62500

The builds of a comparison ran at once on six cores of a busy machine. The cells are us per transaction for three copies.

| | `356132f5` | Now |
|---|---|---|
| Flushes of full size | 2.16; 2.44; 2.17 | 1.63; 1.77; 1.50 |
| Flushes of a tenth of that | 2.84; 2.86; 2.67 | 1.95; 2.22; 2.11 |
| Compactions, over 64 checkpoints | 1.79; 1.81; 1.86 | 1.44; 1.49; 1.40 |
| Flushes of a cluster at 800,000/s on 32 contended cores, alternately, without the last step below | 2.82; 2.97; 2.72 | 2.08; 2.46; 2.33 |

Each step against the one before it, in one run each:

| Step | Flush | Compaction |
|---|---|---|
| The sort, the summaries and the columns, which were not measured apart | 2.72 to 1.92 | 1.94 to 1.67 |
| The tree of losers, and batches of 64 rows | | 1.55 to 1.50 |
| The same with batches of 32 rows, and a prefetch of the next row | | 1.87 to 1.52; 14% of the samples outside the kernel |
| Fewer trials of LZ4, and longer prefetches | 1.54 to 1.48 | |

## What did not work

[store-look-ups.patch](store-look-ups.patch) has the first two.

| Option | Result |
|---|---|
| A row that is read moves to its home slot of the row cache | 18% fewer samples in the probe, in one run. The worker took 1.39, 1.67 and 1.41 us against 1.48, 1.64 and 1.40 |
| A scan creates a run's cursor only when it reaches that run, and parses index blocks faster | 1.53, 1.62 and 1.56 us against 1.54, 1.57 and 1.52 |
| Prefetching only the bytes that a bucket's first row suggests | 1.60, 1.70 and 1.53 us against 1.63, 1.77 and 1.50 |
| [Followers that receive the leader's tables](shipped-tables.md) | Halves the flushes, for 55 to 60% more bytes between sites |

Wrong guess: that branches were nearly all of the cost. Without them, the waits for memory that they had hidden appeared.

## What stands in the way

- **Random reads of the write buffer.** In the cluster's profile, comparing tied keys and gathering rows are over a third of a flush, although every row is prefetched. A buffer has 70 MB in the order of the log.
  A buffer that the worker splits by tag, so that each part fits the cache, would remove them, but gives the worker dozens of streams for each replica. It was not built.
- **The kernel** has 20 to 35% of a flush in the benchmark. Larger writes would cost less, but [delay the log's syncs](disk-contention.md).
- **Columns** have a sixth, spread evenly over about nine fields for a row of history.
- **Statements** spend up to half of their time in the kernel, mostly on wake-ups, and a tenth in the allocator.
