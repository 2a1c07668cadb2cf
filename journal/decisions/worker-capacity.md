# The capacity of the workers

## Problem

32 quiet cores confirmed 1,290,000 transactions a second of `payments` when 1,400,000 were offered. The machine was 94% busy, no thread above 75%, and 1% of the time waited for the disk.
So the limit is the total CPU time, and neither one thread nor the disk. Six workers a node instead of five changed nothing.

| Threads | Cores | µs per transaction |
|---|---|---|
| Workers | 16.3 | 12.6 |
| Generators | 5.1 | 3.9 |
| Flushes | 3.75 | 2.9 |
| Front end | 2.4 | 1.9 |
| Log, transport, emulator, scans | 2.1 | 1.6 |

The workers ran 34,500 instructions at about one per cycle, and no function had more than 5.3% of their time.

## Method

[The replay](../../tools/replay/README.md) ran 15 shards on five workers at 250,000/s. The builds of a comparison ran at once on one core of an oversubscribed machine, so only their ratio means anything.

## Huge pages

A profile by instruction showed that many of the costliest were prefetches. A prefetch does not wait for its cache line, but it does wait for the page walk, which is nested in a virtual machine.
Huge pages for the whole heap had been [rejected](performance.md) at a rate where fixed costs hid their gain, and because a first access stalled a worker for 10 ms.

| In huge pages | Workers' time, two comparisons |
|---|---|
| The arenas' chunks | -5%, -3% |
| And all blocks from 8 KiB | -7%, -5% |
| And all blocks from 512 bytes | -9%, -6% |
| The whole heap, by mimalloc's option | -12%, -7% (-9 to -20% in four others) |
| **`HugePageHeap`: blocks from 2 KiB to 1 MiB** | **-14%, -12%**, where mimalloc's option on top of it gained 1% and 0% |

The heap never makes a worker wait: a thread of its own faults the pages in, and an allocation that finds none falls back to mimalloc. An arena of mimalloc's own was not built, because each thread takes
32 MiB of it at once, all of which would have to be resident. Only the workers use the heap, so that caches cannot fill it.
