# CPU per transaction, and what stands between it and 1,000,000/s

**The target is missed.** 1,000,000/s allows about 28 us of CPU per transaction. A saturated run costs 32 us before any
flush (servers 22.6, emulator 1.0, clients 8.5, at 737,000/s with refusals), flushes and compactions add about 6, and the
p99 excess leaves its 25 ms bound well before saturation. `docs/benchmarks.md` has the capacity.

Two 32-core virtual machines were used. The **quiet** one ran nothing else. The **development** one had 3-5% steal time
even when idle, and often other work, so its latencies only compare runs that were made alternately. Runs lasted 4 to 8 s.

## The machine

| Probe, development machine | 4 KiB pages | Huge pages |
|---|---|---|
| Dependent random load in 128 MB | 510-600 ns | 290-320 ns |
| First touch | 0.8-1.5 s/GB | 4.5-8.3 s/GB, or 9-17 ms per page |
| Sleep for 500 us and wake | 17-40 us of CPU | |

So a transaction's budget is about 90 cache misses, on all its machines together.

## Where the time goes

Development machine, 450,000/s, in us per transaction, beside the roofline for balances in memory and rows in time order.

| Part | Measured | Roofline | Comment |
|---|---|---|---|
| Workers | 19-26 | 2.5 | The roofline has only look-ups and replication: no locks, dependencies or cross-shard messages |
| gRPC front end | 2.3-3.5 | 5, with the clients | |
| Client library and generator | 6-9 | | |
| Transport and emulator | 4-5 | 1, with the log | Mostly fixed cost per period |
| Log | 1.6-1.9 | | |
| Flush; compaction and reads | 2.6; 4.5 | 3 | The last two are from `storage-layout.md` |

The workers' profile is flat. The largest groups are the overlay's key trees and partition table (12%), applying the log on
three copies (13%), waking other threads (3-8%) and the row cache (5%). No other function reaches 2%.

## What was tried

| Change | Result | Kept |
|---|---|---|
| The client polls its socket again after an empty poll | Provisional p50 at 100,000/s: 27 to 3 ms | Yes |
| Objects of a transaction in consecutive chunks, a thread that touches store memory ahead, freed memory kept for 30 s (and, then, huge pages for the heap) | Quiet machine, three alternations. Servers at 250,000/s: 47-57 to 43-52 us. p99 excess at 500,000/s: 33, 36, 69 to 17, 26, 49 ms. Not measured one by one | Yes |
| Prefetching in the resolve, evict and apply loops; a window instead of a hash table for open records | Not separable: the machine was overloaded at the time | Yes |
| One free list per object type, last in first out | Worker CPU at 300,000/s was 9.6 cores, and 8.0 after chunks and the touching thread replaced it | No |
| Huge pages for the heap | Same CPU (38.6 and 38.7 us). Each burst grew the heap and stalled a worker for 10 ms per page, which caused the next burst | No |
| Five cores for each site, and seven for the rest | p99 excess at 450,000/s, three alternations: 295, 332, 647 to 93, 110, 117 ms | Yes |
| Six cores for each site, the rest unbound | 229, 279, 356 ms in the same series | No |
| Each worker on a core of its own | 139 ms, against 365 unbound and 95 with cores per site; one run | No |
| Two workers per node instead of four | 43 instead of 50 us at 250,000/s, but p99 excess 139 instead of 86 ms | No |
| Iterations every 1 ms instead of 0.5 | 41.0-41.2 instead of 41.7-42.6 us at 400,000/s | No |
| Link-time optimization | 39.1-41.5 instead of 39.9-41.6 us, for 17 CPU-minutes of linking | No |
| Scheduler slices of 0.3 ms for the latency-critical threads | No difference in three alternations | No |

## The memory budget

Storage first took the whole budget, and five nodes with 256 MiB each used 3.11 GB at 250,000/s: about 350 MB per node is
unconfirmed work, messages, libraries and the allocator's free memory. Half of the budget, up to 768 MiB, is now left for
that. With 1 GiB each, five nodes peaked at 4,790 MB together in 70 s at 250,000/s (one run, development machine).

## Wrong guesses

- The 27 ms provisional latency was blamed on the overloaded machine for half an hour. The server's own histogram said
  1.5 ms, and gRPC's `poll` engine did not show it. With `epoll1`, a completed write makes the next poll with a past
  deadline return without looking at the socket, so the client read its answers only by chance.
- GCC deleted calls to functions that only prefetch, so the first prefetching did nothing.
- Free lists were meant to hand out memory that is still cached. They also scatter one transaction's objects over eight
  pages, and a TLB miss under nested paging costs as much as the cache miss that was saved.
- The build with link-time optimization crashed at start. The cause was two pairs of structs with equal names in the store
  and the protocol, which the ordinary build survived by luck of inlining.

## Not tried

Each is a redesign, with a gain estimated from the profile. Together they would reach about 30 us, not 28.

- Keep stamped rows and request ids out of the key trees, in one list per partition: 1-2 us.
- Log finished rows, so that followers copy them without decoding effects: 2 us, for about 30% more log.
- A table format of the project's own: 2 us.
- Workers that poll the network and the log themselves, instead of four kinds of thread: 3-4 us at 450,000/s, less at saturation.
