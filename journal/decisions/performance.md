# CPU per transaction on the way to 1,000,000/s

1,000,000/s allows about 28 us of CPU per transaction, and less if the p99 excess is to stay within 25 ms. `d941184` needed 36 us
at 700,000/s and saturated near 740,000/s. After the changes below, 1,000,000/s costs about 19 us.
[Benchmarks](../../docs/performance/benchmarks.md) has the current figures.

Two kinds of 32-core virtual machine were used. A **quiet** one ran nothing else. The **development** one had 3-5% steal time
even when idle, and often other work, so its figures only compare runs that were made alternately.

## What remains

Development machine, 1,000,000/s, 40 million accounts, in us per transaction. The ranges span the samples of three runs of `3335a0c` and its next commits,
with compactions running. The roofline is that for balances in memory and rows in time order, which has no locks, dependencies or cross-shard messages.

| Part | Measured | Roofline |
|---|---|---|
| Workers | 9.5-12.3 | 2.5 |
| gRPC front end; client library and generators | 1.2-1.4; 2.0-2.1 | 5 together |
| Transport, emulator and log | 1.9-2.4 | 1 |
| Flushes; statements; compactions | 1.2-1.6; 0.7-1.1; 1.1-2.4 | 3 together |
| All | 18-23, which leaves 8 to 13 cores idle | 10.5 |
| Bytes written to the disk | 590, and 680 to 700 with compactions | 930 |
| The disk's bandwidth | 400 to 1,000 MB/s by turns | 1,850 MB/s, in bursts of a second |

`9af3a4b` takes 21 to 23 us in all in runs of 210 s, and took 14 us at 1,500,000/s on a calm host. Since its
[workers have different cores](threading.md#workers-on-different-cores), the processors permit 1,000,000/s within 25 ms. In long runs [the disk](disk-contention.md) does not.

## From 36 to 19 us

Quiet machine, 700,000/s, 10 million accounts, three alternations, in us per transaction. The roofline is that for balances in
memory and rows in time order; it has no locks, dependencies or cross-shard messages.

| Part | `d941184` | `9de7c99` | Roofline | Details |
|---|---|---|---|---|
| Workers | 18.4-19.0 | 11.9-13.4 | 2.5 | Below |
| gRPC front end | 3.0-3.1 | 1.7-1.9 | 5, with the clients | [client-library.md](client-library.md) |
| Client library and generator | 7.7-7.8 | 2.6-2.8 | | [load-generator.md](load-generator.md) |
| Transport and emulator | 3.4 | 2.1-2.4 | 1, with the log | [transport.md](transport.md) |
| Log | 1.3-1.4 | 1.3-1.4 | | [log.md](log.md) |
| Flushes and reads | 1.1-1.3, with most flushes still to come | 2.4-2.6, paced | 3 | [storage-layout.md](storage-layout.md) |
| p99 excess, ms | 103-133 | 12.5-14.7 | | |

### The workers

Their profile was flat, and the guess was that only cache misses mattered. A throw-away program ran five workers on one thread, with
payments traffic and without disks or sockets. Callgrind counted **38,100 instructions per transaction**, half of them in the codec. Times
are that program's on the development machine: the medians of nine runs of each version, side by side. Changes in one row were not timed apart.

| Change | Before, after | Kept |
|---|---|---|
| Varints converted as one word, one encoding pass into memory that is not cleared, and adds that log only the bounds they have. Writes that depend on no other shard resolved in their own record. No overlay keys for the sole user of a partition. A timing wheel for waiters, ring queues, and an arena for each kind of object | 15.3 to 8.8 us; 26,400 instructions; log 616 to 545 bytes | Yes |
| Stamped rows indexed on demand, last-freed-first memory for pieces and keys, no `rep stos` | 8.7 to 8.5 us, within the noise. A merchant's key tree fell from 3% of the profile to under 1% | Yes |
| Hash tables that miss the cache once and shrink, on top of the previous row | 8.8 to 6.7 us | Yes |
| LZ4 on each epoch, at its leader (real cluster, one pair of runs at 200,000/s) | Workers 15.4 to 16.4 us; WAN 449 to 278 bytes; disk 917 to 705 bytes | Yes |

- The first row gained only 10% in the real cluster. Loading the accounts had grown the partition tables, which never shrank,
  so every look-up in a nearly empty table missed the cache. Loading was not part of the throw-away program.
- mimalloc hands out the rest of a page before it reuses a freed block, so objects that lived for a microsecond were always cold.
- Compression costs CPU, but the disk was 87-97% busy at 1,000,000/s without it. It was added because runs collapsed and the
  disk was suspected. The cause was [in the client](client-library.md#a-client-that-stopped-reading).
- On the development machine at 1,000,000/s, the iterations of over 12 ms came in bursts on several nodes at once. They spent 70% of their
  time running and 26% waiting for a core, with few page faults, so they were attributed to the host's other tenants. Much of that was
  [the kernel's placement of the workers](threading.md#workers-on-different-cores).

### Periods and cores

Quiet machine, 4 million accounts, 5 s, three runs each; those with host contention are left out. So few accounts make 1% of
the reads wait for a lock at 1,000,000/s, which puts every p99 excess there above 70 ms.

| Periods in ms: worker, front end, log | Rate | Provisional p50, p99 | Excess p50 | Excess p99 | Server CPU, us |
|---|---|---|---|---|---|
| 0.5, 1, 1 | 250,000 | 2.2, 3.4-3.5 | 6.8-6.9 | 10.2-10.6 | 30-31 |
| 0.5, 0.5, 0.5 (**default when lightly loaded**) | 250,000 | 1.6, 2.9-3.0 | 6.3 | 9.6-9.7 | 33 |
| 0.25, 0.5, 0.5 | 250,000 | 1.6, 2.8-2.9 | 5.6-5.8 | 8.7-9.1 | 38-39 |
| 0.5, 1, 1 (**default when loaded**) | 1,000,000 | 2.9-3.0, 6.7-7.4 | 9.7-10.0 | | 16 |
| 1, 1, 1, six shared cores per site | 1,000,000 | 3.6, 7.7-7.8 | 11.6-11.8 | | 15 |
| 0.3, 0.5, 0.5, six shared cores per site | 1,000,000 | 2.8-2.9, 10-14 | 9.2-9.5 | | 18 |
| 0.5, 1, 1, six shared cores per site | 1,000,000 | 3.2-3.3, 7.8-8.6 | 10.1-10.2 | | 16 |
| 0.5, 1, 1, no cores assigned | 1,000,000 | 3.1-3.3, 52-53 | 10.0-10.4 | | 17-18 |

## Many uncached keys

A piece loads 128 keys at a time, and planned all its operations again after each group. It now resumes where it stopped. Reading 20,000 uncached keys
took 266 to 320 ms of the worker's CPU time before, and 109 to 110 ms after; cached ones take 40 ms. With 2,000 keys there is no difference.

## The machine

| Probe, development machine | 4 KiB pages | Huge pages |
|---|---|---|
| Dependent random load in 128 MB | 510-600 ns | 290-320 ns |
| First touch | 0.8-1.5 s/GB | 4.5-8.3 s/GB, or 9-17 ms per page |
| Sleep for 500 us and wake | 17-40 us of CPU | |

So a transaction's budget is about 90 cache misses, on all its machines together.

## Where the time went in `d941184`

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

## What was tried before `d941184`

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

The per-shard limits were still fixed, and 39 replicas could hold 2.5 GB under any budget. They are now shares of that part (`memory_plan.h`), which is at least a
quarter of the budget. One pool for all shards was rejected by reasoning: a stalled shard would fill it, and the others would be refused.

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

- A leader that writes resolved rows to its store at once, and undoes them if it is deposed. It would save one of three passes over the log.
- Dropping publications that a later one supersedes before their frame leaves: about 6% of a server at 40 nodes.
- Profile-guided optimization, which would make the build depend on a benchmark run.
