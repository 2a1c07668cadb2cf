# Routing packets once per node

## Problem

At 250,000 transactions a second, the workers ran 54,200 instructions per transaction of `payments`, against 32,700 at saturation. Each of a node's seven workers scanned every packet for its own messages,
and decoded the publications and stamps of all 35 workers in every tick. That was about 13,000 of the instructions, and it grows with the square of the worker count.
An [earlier estimate](scale-out.md#publications-on-demand) of 0.4% of a worker was wrong for a busy node.

## Options

| Option | Verdict |
|---|---|
| A faster loop in each worker | Not built. It leaves the square, and every worker still reads all bytes that another core has written. |
| A shared table of watermarks that the workers poll | Not built. A watermark could overtake the stamp that precedes it, and the simulator could not schedule the reads. |
| Copy each worker's messages into a packet of its own | Not built. Epochs can have megabytes. |
| **`PacketRouter` lists each worker's messages, and merges the publications into watermarks** | Chosen. The simulator and the replay use it too. |

A worker still gets the publications of its own shards, so it combines them with its own in the same iteration. Each batch with a watermark carries the node's highest stamp. A repeated publication repeats the
watermark, because a stalled worker may lose batches. A node with one worker routes nothing.

## Results

[The replay](../../tools/replay/README.md) ran 64 shards on seven workers a node, with ticks of 0.6 ms. Its figures include the routing. Compared builds ran at once on one core of an overloaded machine, so only their ratio counts.

| Change | Instructions per transaction, from the profile by function |
|---|---|
| Before | 54,200 |
| The router, and a watermark that touches one cache line instead of five | -9,400 |
| The table of hot partitions leaves the `Leader` | -1,300 |
| A worker encodes its publications once, not for each node | -400 |
| After | 43,100 |

The second change mends a prefetch: each tick loaded every leader as a whole, and 48 of its 54 KiB were that table.

| Workers' time with all three, us per transaction | Before | After |
|---|---|---|
| 64 shards, three comparisons | 30.6, 30.2, 31.7 | 27.4, 27.3, 29.2 |
| 1,024 shards, one comparison | 198 | 183 |

So a fifth fewer instructions saved a tenth of the time. The replay's latencies and WAN bytes did not change.

Prefetching the replicas of a worker with up to 128 instead of 48 did not help 1,024 shards: 185 us against 183.
