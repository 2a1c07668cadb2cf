# Resident tables

## Problem

A new leader has an empty row cache. It also has nothing in the page cache, because a follower writes its tables with `O_DIRECT`, and a rebooted node has lost its pages. Ordinary accounts
are Zipf 0.6, which is nearly flat: at 250,000/s, a shard of 625,000 accounts needs minutes to cache most of them. Until then nearly every payment waited for a read in another thread. Such a read
cost 13 to 25 us of CPU from the page cache, and a batch of 16 waited about 4 ms for the disk, because one thread read it serially.

## Options

Only the last two were built. The figures of the others are computed for 40 million accounts on five nodes, where a node has 39 replicas and 2.7 GB for row caches.

| Option | Assessment |
|---|---|
| Row caches on followers too | 5 GB per node, and a cache miss for each write on two more copies. Empty after a restart |
| Fill the row cache before a handover | Helps no failover and no cold start. It inserts 1.25 million rows per shard, and a return must wait for it |
| The leader sends its hot keys to the followers | A flat distribution has no small hot set |
| Followers read their tables into the page cache | History competes for the same pages, and every row still takes the detour through another thread |
| **Every replica keeps its tables of small items in memory, and the worker reads them** | 10 to 12 MB per replica, because a column page takes under 9 bytes for a balance |
| **A batch starts all its disk reads at once** | For the rows that remain: large values, old request ids, and tables beyond the budget |

## Design

A table is resident from shortly after it is published until it is destroyed, so a worker needs neither a lock nor a reference count. Tables are admitted while the node's limit allows, newest run first, and never evicted.
Their pages are in the blocks of the pool that the row caches use, because that pool returns no memory to the system: with memory from the heap, a node whose row caches had filled first would exceed its budget.

A table qualifies by the ratio of its size to that of its filter, which the manifest has. With large values, a row cache holds as many rows per byte, and picks the popular ones.

A resident table has its own filter. A leader's filters are loaded only after it has taken over, and without them a look-up would decode a page of every run.

An error during the load is not reported, and leaves the table on the disk. So damage is still found by the read that needs the page, or by the scrubber.

For the batches, `posix_fadvise(POSIX_FADV_WILLNEED)` was preferred to io_uring, which containers often forbid, and to `RWF_NOWAIT`, which tmpfs lacks. It costs a second search of the index and a system call for a page that is cached.

## Measurements

    build/storage_benchmark DIRECTORY --replicas 3 --rate 30000 --memory 500MB --interval 5 --intervals 3 --takeover

`--takeover` empties the row caches and the page cache after the load. All runs shared 32 cores with builds, at load averages over 100.

In the first 5 s, 0.01% of the reads went to another thread. The worker spent 4.7 us per transaction, against 1.3 with a full row cache, so a look-up costs about 2.5 us. Loading the new tables cost 0.05 to 0.1 us per transaction.

Each change by itself, in the first second with `--accounts 3000000 --rate 15000 --memory 2GB`, in three alternations:

| Build | Rows read by another thread | Worker, us per transaction | Read threads, us | Wait for those reads and for statements: p50; p99, ms |
|---|---|---|---|---|
| Neither | 54.5% | 4.6, 4.7, 5.0 | 22.8, 24.8, 27.2 | 1.2, 1.9, 2.0; 9.6, 15.1, 8.9 |
| Batches start their reads at once | 54.5% | 5.4, 5.5, 5.1 | 24.1, 21.3, 22.7 | 1.1, 1.3, 1.0; 15.0, 16.1, 5.0 |
| Resident tables too | 0, 0.25, 0% | 7.4, 6.8, 8.1 | 0, 0.6, 0 | 1.0, 1.0, 1.0; 5.1, 5.5, 3.1 |

The benchmark polls once per millisecond, so 1.0 ms is its floor. The parallel reads lower the median to that, but their effect on the p99 is lost in the noise.

## Cost

The row caches lose the memory of the resident tables: about 470 MB of 2.7 GB in the case above, where they need 1.7 GB.

Two tests assumed that a small row is read from the disk after a restart, or that nothing but retained buffers could shrink the row cache. `ABackgroundReadFillsTheCache` and `RetainedBuffersYieldToWritesAndDisplaceNoCachedRow`
keep their assertions, and now use rows that are too large to be resident.

## Not measured

`node-crash` and `cold-start` have not been timed at 250,000/s on 40 million accounts with resident tables. Three costs of a takeover remain, and are the next suspects if those runs miss their targets:

- `set_serving` indexes all rows of the write buffers at once, in the worker. That is an estimated 10 to 20 ms per shard.
- Statements read history from a cold page cache, one page after another.
- A returning node does not report whether its tables are loaded. Until they are, its reads take the path through the disk.
