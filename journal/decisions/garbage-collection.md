# Deleted rows, wide partitions and expensive scans

## The problem

Compaction looked only at the sizes of runs. The oldest run was merged when newer ones totalled five times its size, and
tombstones are small, so deletes freed nothing:

| Case | `496d624` | Now |
|---|---|---|
| 40 MB written five times, then deleted; tables of a replica | About 160 MB for good | 67 MB after the writes, 0 MB after the deletes |
| Head of a queue through which 2 million rows have passed (11 ms when new) | About 100 ms | Within 36 ms, at which the measurement stopped |
| CPU time of 200,000 inserts-if-absent into one partition, relative to one partition each | Over 30 | 0.8 |

## Estimating garbage

Only the last design was built. The others were rejected by reasoning.

| Design | Why not |
|---|---|
| Count tombstones per table | Misses overwrites, and one small tombstone may hide a row of 1 MiB |
| A sketch of key hashes per run | Counts keys and not bytes. Users can make the unkeyed hashes collide, and so force a full compaction after every flush |
| Read random pages and look their keys up in newer runs | Needs no format change, but costs hundreds of reads per check, on followers too |
| **Sample each run by bytes, and keep the keys** | |

A run's sample has 32 to 63 rows. A flush writes in key order, so it finds the sampled keys that it replaces by a merge join, at
one comparison per row. A compaction draws a new sample, and looks it up in the runs that are newer than its inputs. Inheriting the
inputs' samples would save those reads, but they run out over the generations, and their error could request the same compaction forever.

A busy shard merges all runs when two thirds are garbage, so it rewrites at most half a byte per byte of garbage. `payments` never gets
there, because each overwritten balance comes with a larger history row. An idle shard merges at one third. A small queue in a
large shard is invisible to the sample, so scans also count the tombstones that they pass, and buy a compaction once they have
paid for it. That bounds the total cost and not the latency: the larger the shard, the longer its queue stays slow. Dropping
a tombstone when no older run's filter has its key covers the usual queue, whose rows are put and deleted within one buffer.

## Wide partitions

The write buffer chains the rows of a partition, so a look-up of an uncached key visited all of them. An index of keys on every
write would charge `payments` for something that it rarely needs. The buffer now builds one only when a search passes 16 rows,
by reading its rows sequentially, at most 8,192 per search. A scan still visits its partition's whole chain.

## Expensive scans

Suspending a scan would keep its heap of buffered rows in memory, for every waiting scan. Instead a scan starts again in another
thread pool when it exceeds 32,768 rows, and again at 524,288. That wastes at most about as much as the scan costs, and a
cheap scan waits for at most the first limit of each scan before it.

## Cost

`storage_benchmark --intervals 1 --interval 20`, both versions at the same time on a loaded machine, three times. These figures include
the change to keyed hashes. The flushed bytes vary with the checkpoints that fall into the interval.

| | `496d624` | Now |
|---|---|---|
| Worker, us per transaction | 1.40, 1.52, 1.31 | 1.42, 1.58, 1.36 |
| Flush, ns per flushed byte | 6.5, 6.2, 6.3 | 6.4, 6.5, 6.3 |
| All store threads, us per transaction | 3.80, 3.77, 3.62 | 3.60, 3.89, 3.52 |

The first version sampled in a cursor around the flush's source. That made flushes about 8% more expensive, presumably by copying each row's
views once more. The sampler is now called from the table writer's loop.
