# The feed in a week of archive, with sixteen consumers behind

## Problem

Bugs [234](../bugs/234-feed-cannot-resume-in-long-archive.md) and [238](../bugs/238-catching-up-exhausts-memory.md): a week has 121,000 log objects for each shard, and an object has up to 8 MiB that must be read whole.

## Finding a cursor

Names are ordered by epoch and carry a clock, so lists from a start key can search them. That needs no index, and works on every released archive.
The table has the most lists and reads of one shard, over 300 random cursors in a synthetic week. The list of its bases is one more request.

| Search | Even rate | Rate varies 1,000-fold | Archive a week stale |
|---|---|---|---|
| List from the cursor to the end (before, calculated) | over 121 | over 121 | over 121 |
| Interpolate, and then alternate with bisection | at most 4 | 25 | 44 |
| Interpolate three times, and then bisect (chosen) | at most 4 | at most 20 | at most 20 |

With 256 real shards of about 150 objects and 70 ms for each request, a consumer resumed in 4.0 s, and again in 2.2 s. A real week of objects was not tried.

A week was then emulated by its latency: 256 real shards with real round trips on six cores, a mock of S3 with 70 ms for each request, and a further delay in each shard's list of bases for the requests that the table adds.

| Requests for each shard | Consumers that resume together | Time to the first transaction |
|---|---|---|
| 4, as at an even rate | 1 | 2.6, 2.3 and 2.3 s |
| 20, the worst case | 1 | 7.0, 6.8 and 6.8 s |
| 4 | 8 | 8.7 s |

The target is 10 s. Since streams share their readers, the count of consumers hardly matters. At a load average near 300, one consumer took 7.0 s at 4 requests, and 8.9, 11.5 and 10.1 s at 20. Eight took 9.3 s at 20, and 24 took 11.8 s.

A sole reader had 64 threads, although 128 requests may be in flight. It now searches with 128, of which 64 may read epochs at once, because [128 readers](../bugs/407-lagging-archiver-exceeds-its-memory.md) may take more memory.
These are the seconds until a short feed had ended, with 20 requests for each of 256 shards, in two runs each. The first two rows alternated.

| Threads that search, and that read | Load average | One consumer | 24 consumers |
|---|---|---|---|
| 64 and 64 | 330 to 410 | 11.4, 10.4 | 9.1, 10.5 |
| 128 and 128 | 350 to 390 | 7.8, 6.3 | 7.1, 8.0 |
| 128 and 64 (chosen) | 100 to 130 | 3.8, 4.1 | 3.7, 5.1 |

Consumers with cursors far apart need several readers, which divide the 128 requests, so they can still miss the target.

A heartbeat without a cursor would have been simplest, but released libraries store whatever cursor a batch has. Heartbeats therefore repeat the request's cursor, or clock 0 for the oldest instant.

## Memory

These are the archiver's peaks in MiB with sixteen consumers, from single runs on a loaded machine. It starts at about 55.

| Step | 20 shards, 400 MiB | 20 shards, 125 MiB that compress to 1 | 64 shards, 316 MiB |
|---|---|---|---|
| Before | 3,437 | | |
| Shared cache, slices, a window for each shard | 1,234 | | |
| The node's allocator settings | 883 | 1,726 | |
| The window counts decoded bytes | | 496 | 2,093 |
| Threads collect their freed blocks every 100 ms | | | 1,346 |
| 12 to 64 threads for a stream, instead of 64 | | | 947 |

The first window counted the bytes of epochs, which was a wrong guess: they are compressed. The second surprise was that 1,024 threads held more than all the limits together.

Fewer threads had a cost: 24 consumers that started together on a cold archiver, with real round trips, were still behind after 12 s. A stream whose cursor is under 15 s old therefore keeps 64 threads (10.5 s),
and its shards stop polling while they are a second ahead (about 9 s). These are single runs at a load average near 200. A large burst within those 15 s can take the archiver to the peak of the row above the last.

The sixteen consumers of the last column took 79 to 87 s, and 181 s with 504 MiB, because their objects exceed the cache. Two alternatives were not built.
Spilling objects to disk would avoid the repeated reads, but puts gigabytes of plain text on the volume of a node. Admitting streams by their memory would leave the others waiting for hours.

## Keeping up

[Bug 284](../bugs/284-consumers-fall-behind-at-full-load.md) was a feedback loop in the live reader. These changes were measured only together.

| Change | Reason |
|---|---|
| The assembler keeps transactions in buckets of clocks, and each partial one in the heap of one shard that it lacks | A step visits only what it releases. |
| Decoding threads only queue their updates | None waits for the assembler. |
| A transaction is one allocation of its exact size, and its list entry has a mask of its partitions' shares | A stream of 24 skips most transactions without a cache miss. |
| The limit of 256 MiB includes the unresolved transactions | They were extra after a stall. |
| Streams whose cursors are within 5 s share a reader | A group that restarts decodes the log once for each archiver. |

Three options were rejected by reasoning. Blocks of many transactions would save allocations, but one transaction of a shard that is ahead would pin its whole block.
A shared reader that waits for its slowest stream would let one consumer stall the others. Moving to a reader that is behind at any time, and not only at the start, would make a fast stream follow a slow one from reader to reader.

These runs of `consumers --change-topology --duration 50` used a build without a profile. The wait is how long the 32 cores together waited for their host.

| Archivers | Wait, s | Highest lag, s | Restorable age, s | Memory, MiB | Descriptors |
|---|---|---|---|---|---|
| Warm | 36 | 4.6 | 5.9 | 772 | 27 |
| Warm | 21 | 5.9 | 6.5 | 795 | 27 |
| Warm | 5 | 4.6 | 5.8 | 751 | 27 |
| Cold | 7 | 4.5 | 6.0 | 756 | 26 |
| Warm | 2,157 | 30.3 | 7.4 | 871 | 30 |
| Cold | 1,259 | 43.8 | 6.8 | 1,321 | 26 |

In the last two, the host withheld 37 and 26% of the cores' time, and the cluster's own p99 was above 0.5 s. So the lag met its target in three of four quiet runs, without margin.
Only the drained site lags; the others stay below 2 s. Its five cores also run two nodes and their transfers, and its archiver's two decoding mutexes were held all the time.

So a shard of the live reader that is over a second late now decodes on all cores. In one quiet run after that, the highest lag was 2.8 s, the age 5.8 s, and an archiver had 718 MiB and 29 descriptors.
A second run ended early, because the script searched a directory that the drain deleted.
