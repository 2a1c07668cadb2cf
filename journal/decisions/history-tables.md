# Tables for history and for time-ordered ids

## Problem

A shard kept balances and history in one list of runs, so every tier of compaction rewrote history that never changes. Request ids were merged 48 to 84
runs at a time, although time-ordered ones are already sorted. At the depth of a 6 TB store, compaction wrote twice as much as the flushes.

## Which rows are history

Users can read, overwrite and delete a stamped item like any other, and `496d624` stored them all together. Only the last design was built.

| Design | Assessment |
|---|---|
| Route by the write's kind | A put or a delete of a stamped item lands in the other list. Every read needs both lists and an order between them, and no compaction can drop a tombstone alone |
| A third tree from the write buffer on | A second chain per partition for the worker to maintain and for a scan to follow, without a gain on the disk |
| **Route by the form of the key, at the flush** | A key has one family for good, so tombstones, samples and garbage compactions work as before in each. A scan merges both families, and a digest does not depend on them |

About one random binary item in 600,000 looks stamped. It stays correct, and is only merged later.

The filter of a stamped table holds only partitions. The manifest has each table's range of clocks, which tells the runs apart for a point read and for the
tombstone of a queue, also on a follower without filters. Expiry can drop whole files by that range.

## The upgrade

Splitting the old runs at the first start would rewrite the whole store before it serves. Keeping them below both families would need compactions across
families to ever drop a tombstone. Instead each old run is listed in both families, and each ignores the other's rows. So opening rewrites no table.
The cursor yields an ignored row as a bound and does not skip it: otherwise a statement of a merchant would pass its whole history in search of another item.
Until they are compacted, a scan reads old pages twice. The storage simulation rewrites stores in the old layout before a tenth of its starts.

## How many runs to merge

A statement reads a page of each run that has one of its entries. One rule for all replicas either slows statements or saves little. Only a leader has to be fast,
so it merges 16 to 22 runs, and a follower 48 to 70. A new leader catches up at the base pace of compactions. Reads at a follower pay for its many runs.

A leader's rule of 24 to 30 runs would move its first merge beyond 300 s at 1,000,000/s. By calculation it saves nothing at depth, and costs
every statement further reads, so it was not taken.

Requests are never replaced, so the order of their runs is free. A run that starts after an older one ends is appended to it in the manifest. Consecutive flushes overlap by
the ids in flight, and so alternate between two runs. Random ids overlap everywhere and are merged as before. So are time-ordered ids with a few
old or random ones among them, because one such id widens its run.

Merging 70 runs held 140 descriptors, of the 256 that a node with a limit of 1,024 has spare. A cursor now opens its file only for each read.

## Measurements

Bytes and us are per transaction, for three copies. The machine had load averages of 30 to 170 on 32 cores, so bytes repeat but times do not. Each figure is one run, and
the versions of a table ran at the same time unless stated. [Column pages](column-pages.md) are the second change.

At 1,000,000/s with the default memory, a shard checkpoints every 240,000 transactions or so. This command models 300 s of that, at a tenth of the size:

    ninja -C build storage_benchmark
    build/storage_benchmark DIRECTORY --replicas 21 --accounts 62500 --checkpoint-transactions 24000 --memory 2GB --interval 30 --intervals 1

| Before; after both changes | Flushed | Compacted | Stored | Flush, us | Compaction, us | Scans, us | File reads per statement |
|---|---|---|---|---|---|---|---|
| `payments` | 308; 188 | 78; 21 | 281; 181 | 1.75; 2.24 | 0.71; 0.50 | 0.71; 0.83 | 2.6; 3.0 |
| `--opaque` | 367; 266 | 144; 26 | 335; 263 | 1.94; 2.55 | 1.11; 0.56 | 0.84; 1.07 | 2.3; 3.1 |
| `--random-ids` | 330; 218 | 203; 76 | 295; 212 | 1.96; 2.53 | 1.47; 1.11 | 0.84; 1.05 | 2.3; 3.1 |

A real cluster of five shards, each with the accounts, the buffers and 97% of the rate of `payments` at 1,000,000/s, flushed 171 B and compacted 34 B in 300 s, the final flush included.
Its five shards have the lowest thresholds, so they merge earlier than 64 would. The benchmark's rows are a tenth larger than the real ones.

A store of 6 TB has had about 2,500 checkpoints per replica. This command models them, at 1/62 of the size:

    build/storage_benchmark DIRECTORY --replicas 3 --accounts 10000 --checkpoint-transactions 3840 --rate 60000 \
      --memory 256MB --log-retention 256MB --interval 40 --intervals 4

| Before; after both changes | Flushed | Compacted | Stored | Flush, us | Compaction, us | Scans, us | File reads per statement |
|---|---|---|---|---|---|---|---|
| `payments` | 302; 190 | 662; 169 | 237; 155 | 4.3; 7.0 | 5.1; 3.6 | 1.8; 2.1 | 4.9; 6.1 |

Compaction wrote 123 B until the last quarter, in which the followers merged their history a second time. Followers that merge 64 runs or more would do that only
beyond this depth, with more runs for their reads; that was not measured. The flush times do not scale down: each tiny checkpoint rewrites a manifest of
the full size, which presumably is what makes it slower now. Manifests are not in the bytes.

The families by themselves, with the old pages and in runs at different times:

| Before; with families | Flushed | Compacted | Stored |
|---|---|---|---|
| 33 checkpoints of full size | 309; 340 | 130; 43 | 276; 305 |
| 1,500 and 1,600 small checkpoints | 296; 321 | 543; 172 | 238; 237 |

A flush grew, because an account's name and hash are now in both families.

## Remaining cost

A statement reads more of the newest runs than before. Leaders still rewrite history about twice on the way to 6 TB. A scan does not tell which family a tombstone
came from, so the scans of a queue also pay, eventually, for one merge of the other family. The manifest lists every table of time-ordered ids, at about 100 bytes each.
