# Packing the log and applying it on three copies

## Problem

Packing, unpacking and applying the log were 45% of the workers' instructions in `payments`, and [earlier entries](missed-capacity-targets.md) estimated that a log without unpacking would save a third of them.
A profile of the replay showed less to gain: applying had 39% of the instructions but 22% of the time (27% in `transfers`), and packing 5% and 3%. Unpacking was a quarter of applying. The rest decoded each record again,
kept the open records, and encoded each value again for the write buffer, through three indirect calls per row.

The roofline is memory. On each copy, a transfer writes and later reads about 400 bytes of open records, writes 400 bytes of rows and reads 100 of log, all outside the core's caches. The profile charged about 5 ns for each such line.
That makes about 0.3 us for three copies, and `payments` has half of it.

## Method

[The replay](../../tools/replay/README.md) ran 15 shards on five workers at 250,000/s, on a busy machine. Its time varied by 30% between cores, so the builds of a comparison ran at once on one core, six times. Their ratio then repeats within about 1%.
A **share** is the time in applying, per 100 of the workers' time outside packing and applying, from `perf` with call stacks. It repeats within about 2.

## Designs

Each row is relative to the one above it, except that 6 is relative to 4. None that was kept changes a stored format, a message or the bytes between sites.

| Design | Instructions of `payments` | Workers' time, `payments` | `transfers` | Kept |
|---|---|---|---|---|
| Before | 33,200 | | | |
| 1. Rows in the write buffer's layout | 30,300 | -2.9 to -4.5% | -2.1 to -5.4% | Yes |
| 2. Open records in chunks | 29,300 | 0 to -0.7% | +0.3 to +1.2% | With 5 |
| 3. One call unpacks a run of records | 29,000 | Not measured alone | | Yes |
| 4. A leader that does not unpack | 28,200 | -1.3 to -2.5% | -1.6 to -2.2% | Yes |
| 5. Recycled chunks, and prefetching the leader's records | Not counted | Not measured | -0.9 to -1.9% | Yes |
| 6. A log that no copy unpacks, instead of 4 | 25,200 | A further -4.5 to -7.5% | A further -4.0 to -5.5% | [No](applying-the-log-plain.patch) |

- **Design 1.** `RowEncoder` splices the log's encoded values, amounts, results and verdict into `BufferedRow`s. It decodes only sizes and the stamp, and the store copies 8 KiB of rows per call. It relies on 32 readable bytes after each record,
  and still tests every field against the record's end. The archive, the feed and a new leader keep `RowExpander`, and a test compares the two on valid and damaged records.
- **Design 2.** `OpenRecordTable` appends records to chunks and only clears a slot to close one. A new leader's copy of the state shares the chunks. By itself it **gained no time**: the chunks came from a heap with a lock, and a `Writes` record copies its prepare.
- **Design 4.** The encoder gives the leader the plain records and the counters that they changed, so the decoder's state, and thus each checkpoint, is what unpacking would leave. Epochs that change a template or pack poorly are unpacked as before.
  It holds about 200 bytes per transaction for a round trip, and at most 8 MiB per shard, which admission does not count.
- **Design 6.** Records stay plain, and with 1 their fields go from the payload to the rows by copies alone. **It sends 466 instead of 188 bytes per transaction between sites, and 824 instead of 293 in `transfers`.** The replay omits what those cost the transport and the log's thread.

| Share of applying | Before | After 1 to 5 |
|---|---|---|
| `payments` | 33; 35 | 23; 24 |
| `transfers` | 42; 48 | 33; 34 |
| `merchant` | 44; 45 | 31; 32 |
| `opaque` | 33; 33 | 24; 25 |
| `payments` in the small epochs of 250,000/s on 64 shards | 33; 35 | 25; 27 |
| The same rate on 17 times as many shards | 24; 27 | 21; 22 |

Packing's share rose by up to 0.8, for the leader's copy. The replay cannot run `interactive`.

## On a cluster

Five nodes with 15 shards and one worker each shared six cores with their generators, on a saturated machine, for 8 s on 200,000 accounts. The builds alternated, and every audit passed. The later one also has other changes of the same day,
so only the shares belong to this entry. No quiet machine ran these designs alone.

| | Share of applying, before | After | Server CPU before, us | After |
|---|---|---|---|---|
| `payments` at 80,000/s | 24.5; 23.1; 25.1 | 18.9; 18.4; 18.7 | 35.9; 37.1; 34.7 | 35.4; 33.3; 33.8 |
| `payments` at 120,000/s | 15.5 in an overloaded run; 24.3 | 15.9; 17.4 | 25.6; 23.6 | 21.7; 23.1 |
| `transfers` at 80,000/s | 29.5; 34.6 | 23.8; 25.7 | 36.4; 31.6 | 34.5; 31.4 |
| `interactive` at 2,000/s on 20,000 accounts, with an infinite p99 in both | 13.3 | 13.8 | 1,797 | 1,498 |

So the workers gain about 4 to 5%, a little less than in the replay, and large values gain nothing.

## What did not work

| Option | Result |
|---|---|
| Threaded dispatch by computed `goto`, in packing and unpacking | No change in time, and 60 more instructions |
| Prefetching the chunk ahead of each write | No change; removed |
| Prefetching slots, or the first line of each record, in a loop of their own | No change. Without any prefetch for reads, the share of `transfers` is 45 to 51 instead of 38 |

Not built, with estimates:

- **A program per template that goes from packed fields to rows.** It would still run the steps of names, values and digests, and save only the second scan, about 500 instructions. Design 6 bounds its gain.
- **Open records as references into packed epochs.** Counters force every step to run in order, so resolving would unpack each record a second time.
- **Skipping a `Prepare` that its batch supersedes.** Across regions, its `Writes` follows a round trip later, and a batch has 20.
- **One `Close` or `Resolve` for many records** would save about 1,300 instructions per transfer, for a new record that the archive and the feed must read.

Wrong guess: that time would follow instructions. Designs 1 to 5 removed 15% of them and 6 to 7% of the replay's time, because applying already ran at twice the instructions per cycle of the other code.

## What stands in the way

These are the shares of the workers' time in `transfers` that remain.

| Work | Share | Why it stays |
|---|---|---|
| Scanning records, and the open records | 7.7% | About half waits at prefetches and stores for memory that was last used a round trip ago. Three orders of prefetching gave the same time |
| The write buffer, and the leader's index and row cache | About 5% | Each row has a random look-up at the leader |
| Unpacking on two copies | 4.6% | It is the price of 2.8 times fewer bytes between sites |
| Packing | 3.6% | The same |
| Encoding rows | 3.5% | About 150 instructions per row |

So even free packing and applying would take only a quarter off the workers, about 2.5 us of the 6 that `payments` has to lose. The estimate of a third counted instructions.
