# The disk at 1,000,000/s

## Problem

`3335a0c` confirmed 1,000,000/s in trials of 10 s, but no longer run held that rate. Its five nodes write 590 MB/s to one disk
(370 of log, 220 of tables), and 700 to 900 MB/s once compactions run. Every confirmation waits for two syncs of that disk.

A monitor of the disk's counters, the nodes' metrics and the CPU time of each thread separated three causes. The first
compactions start after 110 s, so some runs below use `--log-retention 600MiB`, which brings them forward to 50 s.

## 1. Discards

Single seconds had a p99 excess of 40 to 65 ms before any compaction. They coincided with 25 to 60 MB/s of discards. The log was meant to
recycle its segments, but 32 of them are almost exactly its retention. So it often retired two between two rolls, removed one of them, and
grew a new file later. Removing 16 MB took about 5 ms on this disk, whose file system discards at once.

The log now retires its spare file one segment early, and no other until the writer has taken it. Tables are truncated in steps of 2 MiB.

## 2. Bursts of compaction

Fifteen threads compacted at full speed, and the mean log sync rose from 0.8 to between 2 and 5 ms. `CompactionPacer` gives each node a rate that
grows with its overdue runs. A fixed rate would fall behind a heavier load. A rate proportional to the due bytes would run a large merge at full
speed, and let dozens of small runs pile up under a small budget. Neither was built.

One run each on a quiet machine, 90 s, with the short retention. The two changes were not measured apart. Seconds in which the disk itself was slow
(cause 3) are left out.

| p99 excess of each second, ms | Before compactions | During compactions |
|---|---|---|
| `3335a0c` | 15-49 | 16-102, typically 60 |
| With both changes | 13-46, typically 15 | 16-52, typically 19 |

### Smaller requests, and more cores

A log sync also queues behind each table read and write that is in progress. These are alternate runs of 45 s on a quiet machine, with 10 million accounts and
`--log-retention 256MiB`, so that compactions run for half of each. In the other variant, each site could also use one of the generators' cores.

| p99 excess, ms | Own cores only | With a shared sixth core |
|---|---|---|
| Reads and writes of 512 KiB | 42, 25, 33 | 42, 82, 32 |
| **Of 128 KiB** | **26, 22, 32** | 26, 44, 32 |

The smaller requests were kept. The servers' CPU time was 19 to 21 us in all twelve runs. The second runs with a shared core had a contended host.

## 3. The disk slows down by itself

For 10 to 35 s at a time, a write takes 5 to 30 ms instead of 0.3, and the disk delivers 430 to 510 MB/s. One run of 210 s had six such episodes, and
another two. They began with and without compactions, and the disk delivered 750 to 900 MB/s between them, so they are not a fixed rate limit. A write
normally takes 0.1 to 0.3 ms, which suggests a cache in the host that sometimes has to drain. The nodes then refuse the excess, which makes the p99 of the run infinite.

A throw-away program wrote the same 590 MB/s on the development machine for 200 s, and saw no such episode, even while old files were read and removed.
On the quiet machine, `fio` alone did. With five synced writers and one plain writer, its throughput in each 10 s was:

    592 591 580 530 557 654 580 457 431 854 580 531 411 799 580 404 492 MB/s

Three runs of the cluster on that machine slowed down with the same period of about 40 s. At 250,000/s, or 180 to 220 MB/s, it never did. So the episodes
belong to the host, and vary between hosts.

### A smaller log

The guess was that overwriting recycled files causes the episodes. The opposite is true. A probe on the quiet machine wrote 370 MB/s to five synced logs and 350 MB/s to new
files, for 90 s each:

| Log of each writer | MB/s in the worst 10 s | p99 of a sync in the worst 10 s, ms |
|---|---|---|
| 2 GiB, recycled (two runs) | 347, 377 | 76, 21 |
| New files, removed after 2 GiB | 347 | 20 |
| 512 MiB, recycled | 534 | 11 |
| 128 MiB, recycled | 720 | 2 |
| 2 GiB, recycled, with 450 MB/s in all | 359 | 12 |
| No log, so 350 MB/s in all | 350 | |

So the host caches writes, drains about 400 MB/s, and absorbs overwrites of what it has not drained. (It follows that a sync on these machines does not wait for
the medium.) `4b60f42` therefore kept the log at 256 MiB, and let it grow to `log_retention` only while the publications showed a replica to be behind. But a
log can be only as small as the checkpoints are frequent, and smaller runs are compacted sooner and once more. One run each at 1,000,000/s:

| Log | Machine | Written, MB/s | Result |
|---|---|---|---|
| 256 MiB, `4b60f42` | Development, 0.1 to 2.9 cores of steal time | 750-1,020 from 30 s on | 998,828/s for 200 s at a p99 excess of 89 ms, and about 38 ms in its calm phase |
| `--log-retention 512MiB` | Quiet | Up to 960 | Episodes from 30 s on; 927,901/s for 150 s |
| `--log-retention 256MiB` | Quiet | Up to 940 | Episodes from 50 s on. No result: the benchmark [gave up resolving unknown outcomes](load-generator.md) |
| `--log-retention 128MiB` | Quiet | Up to 880 | Episodes from 70 s on; 744,061/s for 190 s, with 12 elections. That retention lasts under 2 s. |
| **2 GiB** | Development, no steal time | 600, and up to 845 from 100 s on | 999,908/s for 200 s. The p99 excess was about 13 ms for 190 s, and an episode in the last 10 s made it 72 ms. |

The additional compactions write more than the cache saves, so the change was reverted. Merging five times as many runs at once would avoid them, but every read
would then test five times as many filters, on real disks too, to suit a cache that only these machines have. That was not built.

### Writing less

To stay below 450 MB/s with compactions, a transaction would have to write 40% less. These are sizes for 47.4 MB of real records, in epochs of 3 KB:

| Codec | Size, MB | Time to compress, s |
|---|---|---|
| **LZ4 on each epoch, at the leader** | 26.0 | 0.11 |
| zstd level 1 on each epoch | 21.7 | 0.32 |
| The same with a dictionary of 4 KB, trained on these records | 19.9 | 0.31 |
| LZ4 on each log frame, at every replica | 23.3 | |
| zstd level 1 on each log frame, at every replica | 18.4 | 0.18 on each of three |

The best saves 29% of the log, or 15% of all writes. It would cost about 1.5 us per transaction (estimated from these times) and a new format, and the
episodes would still saturate the disk. None was kept. Request ids, digests and history entries are random, so no codec can save much more.

Merging three times as many runs at once on followers was rejected by reasoning. It would move their compactions beyond the end of a benchmark, but save
only about 0.6 of the four rewrites of a large store, and slow a new leader's reads.

## A wrong guess

The first long run had 21 elections, 433,583 rollbacks and latencies of 7 s after an episode. Full write buffers were suspected, but limiting the nodes' direct
writes to 200 MB/s for 16 s at 600,000/s caused only refusals. That run's logs were not kept, so its cause is unknown. One candidate has since been removed: a stalled
receiver [counted as a congested link](transport.md), whose limit then fell to 1.2 MB/s for seconds.
