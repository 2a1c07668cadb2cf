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

The heap then got blocks of up to 8 MiB. On a hot shard's worker, prefetches into the tables of its commits and request ids, which have several MiB, had been 9% of the time.

## Smaller changes to the workers

Each row is relative to the one above it. The comparisons repeat within about 1%.

| Change | Instructions | Time of `payments`, three comparisons |
|---|---|---|
| With `HugePageHeap` | 34,600 | |
| `RowExpander` reads effects straight into rows, and copies a request's header. A deferred write set keeps its effects without encoding them again. Arenas prefetch 1 KiB ahead | 33,700 | -1 to -3% |
| LZ4 pauses unless it saves an eighth, instead of 3%. Open records are built in their slots. The splitter routes the first partition once | 32,400 | -1 to -2% |
| The row cache prefetches two slots instead of three | | 0 to -1% |

Together with the larger blocks, these took 8 and 9% off the hot worker of `merchant`. The pause of LZ4 costs 1% more WAN bytes in `payments`, and 3% in `merchant`.

A checkpoint encoded the open records into one growing string, with two passes for each field. It now writes cached parts of 60 KiB. A hot shard's worker stalls for that time; the gain was not measured by itself.

## The generators

A quarter of their time was cache misses, mostly on the benchmark's own state of a request when an answer arrives. Answers now wait for a batch of 16, with the time of their arrival, and are prefetched together.
The callbacks fell from 5.5 to 1.4% of a generator's samples at 60,000/s (one run each). A prefetch hint in the library's `Callbacks` would spare the copy of each result, but was not worth a public field.

## The front end

It encoded each send into a string, with three passes over its fields. It now takes a bound and one pass, keeps its slots in huge pages, and prefetches a request's copy before freeing it.
These were not measured apart. At saturation its threads took 1.7 instead of 1.9 µs, and 2.6 instead of 2.8 µs in `transfers`.

## The whole cluster

32 quiet cores ran the build before `HugePageHeap`, and one with all changes of this entry, alternately. Each figure is one run of 9 s. The second build also has other changes of the same days,
among them publications on demand and the routing in the client library.

| Case | Before | After | Target |
|---|---|---|---|
| `payments` at 1,100,000/s: server CPU; the workers' part | 18.7; 12.0 µs | 17.7; 11.1 µs | 10 µs |
| The same: excess p50; p99 | 21; 38 ms | 17; 28 ms | |
| The same: generators | 3.9 µs | 3.9 µs | |
| `payments`, 1,550,000/s offered: confirmed | 1,235,000/s | 1,285,000/s | 2,000,000/s |
| `merchant`, 4 million accounts, 300,000/s offered: confirmed; server CPU | 241,000/s; 38 µs | 276,000/s; 32 µs | 300,000/s |
| `transfers` on five cores, 100,000 accounts, at 170,000/s: server CPU; the workers' part | 22.1; 15.8 µs | 21.0; 14.3 µs | About 260,000/s |

**All targets are missed.** The workers gained 8 to 10%, where the replay had promised 17%: its one thread has the working sets of five workers, and so overstates page walks.
The generators' gain did not show. The earlier build varies between machines by as much as this gain, from 17.2 to 19.0 µs at 1,100,000/s, so only alternating runs compare.
In `transfers`, both builds kept up with 170,000/s on full cores, with a p99 excess near 100 ms. Offered 200,000/s, an earlier build confirmed only about 110,000/s. A quiet machine [showed no such collapse](backlogs.md#an-overload-that-ended-itself).

## What remains

| µs per transaction of `payments` | Now | Roofline | Why it stays |
|---|---|---|---|
| Workers | 11.1 | 2.5 | 32,400 instructions, and 140 misses of a simulated 2 MiB cache. Applying the log on three copies is over a third of the instructions, and about a quarter of the time |
| Flushes | About 3 | 1.7 | Sorting is a third, and encoding columns a fifth. Three copies each build the same tables |
| Front end | 1.7 | 0.7 | It parses, validates and encodes each operation |
| Log, transport and scans | About 1.5 | 0.7 | System calls and wake-ups |
| Generators | 3.9 | | They share the machine, so they take a sixth of its capacity |

Not built, with estimated gains:

- **Followers that receive finished tables** would save about 3.5 µs. They would have no rows for snapshot reads or a failover until they had replayed the log since the last table.
- **A leader that keeps its plain records** would skip a third of the unpacking, 1,000 instructions, but read 184 cold bytes instead of 56, and need the decoder's state for each checkpoint.
- **One record for a decider's writes and commit, and one `Close` for many** would save 1,200 instructions. It changes the format that the archive and the feed read.
- **Passing a piece's encoded rows to the store in one call** would save 1,800 instructions.
- **A path for credits to a hot account** would save 3,000 of the hot worker's 23,500.

## What did not work

| Option | Result |
|---|---|
| The program's code in huge pages | -1 to +3%, in four comparisons |
| `-march=x86-64-v3`, link-time optimization, no frame pointer and no SLP vectorizer, all together | -2 to -7%. That does not pay for excluding older processors, and for link-time optimization in every test program |
| Batches of 48 pieces instead of 16 | +1 to +6%. They overlap more misses, but the pieces no longer fit the first-level cache |
| Batches of 8 | +1 to +2% |
| Prefetching the counters of 88 shards instead of 24 before a large epoch, and less inlining in `create_writes` | 0 to -1% |

- Wrong guess: that the code leaves the cache between ticks, and its misses are a large fixed cost. Halving the tick of 2.4 ms costs only 7 to 12%, epochs included.
- Wrong guess: that time follows instructions. The second row above removed 3% of them from the costliest function, and a visible stall, for 1 to 3%.
- The same build takes 6.5 to 15 µs in the replay, depending on what else the host runs. A saturated machine is such a neighbor to itself.
