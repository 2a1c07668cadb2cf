# Reading rows at an earlier clock

## Problem

A snapshot read needs the rows of any replica as of a clock that is 0.1 to 0.35 s old, and a sum or an export needs one clock for
minutes. The store had one version of each row, and only leaders had an index, a cache or filters. Deltas reach the log out of clock
order and are logged as running totals, so the balance at a clock may never have been written. Writes must not pay for any of this.

## Design

| Part | Choice | Reason |
|---|---|---|
| Versions | Write buffers keep every write, with its clock and a delta's amount. Tables keep one version | No format changes, and compaction knows no clocks. An item's row grows by 9 bytes, a delta's by about 12 |
| Read rule | From the newest tables whose rows are all at or below the clock, apply the buffered writes at or below it | The store derives each checkpoint's clock from its buffers. Only a restart or an installed snapshot needs the replica's |
| Deltas | Add amounts, from the newest write back to one that the read sees with all its predecessors. That one's logged total is right | Most reads of a busy account need no table, and none adds up its whole history |
| Followers | The first read starts the index of partitions, in steps of two blocks, and the loading of item filters. Both end after a minute without reads | A follower that nobody reads pays only for the larger rows |
| Hot partitions | The reading thread sorts a chain of more than 64 rows into a B-tree, which later reads extend | The worker pays nothing. The leader's ordinary scans use it too |
| Retention | The view before a checkpoint stays for 2 s, in the memory that write buffers leave unused | Writes take it back, and never wait for it |
| Pins | Tables, and temporary tables of one value per buffered item, which are written at the first page or the next checkpoint | A pin on every replica would otherwise hold a second set of write buffers, with their requests and indexes |
| Cursors | A stored key | Keys are the same on all replicas, whatever their tables are |

Not built:

- **A row cache on followers.** It would take two thirds of the leaders' caches, and every write would update it. Without it, 4.7% of all point
  reads go to another thread, which are most of the local ones. They cost about 11 us each, including the wakeups.
- **A checkpoint for each pin,** after which a pin would need only the few rows above its clock. A sum would flush all buffers of the
  cluster at once, at the priority of checkpoints, and repeated sums would fill the trees with small runs.

## Measurements

All runs shared 32 cores with other work, at load averages of 30 to 150. Latencies from them say little, and CPU times vary by a third.

    build/storage_benchmark DIRECTORY --replicas 9 --rate 20000 --memory 1600MB --log-retention 100MB --intervals 2 [--local-reads]

us per transaction for three copies, in the second interval of three alternations:

| | Worker | Flush | Point reads | Scans |
|---|---|---|---|---|
| Without versions | 1.72, 1.51, 1.35 | 1.46, 1.57, 1.39 | 0.06, 0.06, 0.05 | 0.92, 0.76, 0.70 |
| With versions, none read | 1.88, 1.51, 1.46 | 1.77, 1.49, 1.48 | 0.07, 0.05, 0.05 | 0.95, 0.70, 0.67 |
| All reads and statements local | 2.78, 2.06, 2.49 | 1.60, 1.41, 1.67 | 2.51, 2.01, 2.22 | 0.88, 0.71, 0.84 |

Where the write buffers limit the interval of checkpoints, the larger rows and the B-trees shorten it. With `--replicas 6 --rate 156250 --memory 1100MB
--log-retention 170MB`, two pairs of runs had 41 and 40 checkpoints instead of 33 and 30, and their compactions took 0.69 and 0.63 us instead of 0.61 and 0.58.

Each of the two followers pays at most 0.5 us on its worker while it is read, the reads included. The first read of a follower with 600,000 buffered rows
took 0.5-0.7 ms of the worker, and 374 further steps took at most 0.27 ms each, 16-27 ms in total.

One account with 5,000 deltas and 5,000 stamped rows a second was read 3,000 times a second, 1,750 writes back. The figures are the process's CPU per read in
three runs, less that of a run without reads:

| Read | us |
|---|---|
| Newest 20 rows, when each scan visited the whole chain | 50, 56, 51, and 20-24 checkpoints in 4 s to keep the chain short |
| Newest 20 rows, with the B-tree | 19, 24, 14, and no checkpoint |
| Newest 20 rows at the earlier clock | 45, 44, 31 |
| The balance at the earlier clock | 41, 22, 21 |

With `--rate 3906 --memory 4GB --interval 20 --intervals 2 --local-reads --sum`, the benchmark is one of five nodes at 250,000/s on 40 million
accounts. It summed its 8.1 million balances in 2.6 s, with 1.65 s of CPU, and the caches kept their size. Reads that left the worker had a p50 of 1.0 ms, which is
the interval of its polls, and a p99 of 6.7 ms before and 4.4 ms during the sum. At nice 10 instead of 5, the sum had not ended after 15 s. Each is one run, at a load
average of 155.

## What failed

The first version gave retained buffers 4% of the memory, and let them take more from the row caches. That was meant for pins. But a
bulk load retires buffers fast enough to need it too, and the caches lost rows that never came back: 5% of the leaders' reads missed instead of 0.05%, and the
store's CPU rose from 4.3-5.2 to 6.0-8.5 us per transaction. A larger fixed share would not have helped, because the default caches just hold 40 million
accounts. Retained buffers now use only what write buffers leave, and expire after 0.6 s when an eighth of that budget remains.

Pins first kept their copy of the buffered items in memory, within 16% of the budget. One pin fitted, but consecutive sums did not. At 250,000 transfers/s
on 40 million accounts, a pin took 250-490 MiB of a node's 983 MiB, and its lease outlives its sum by 15 s. The third and fourth of six sums failed with
`snapshot_expired`. A log line at each point that drops a pin showed 166 copies over the budget, and no pin that lost its buffers or could not be sealed. Releasing
a pin with its sum would have left the same failure to three concurrent sums. The copies are now temporary tables, and that budget is gone. At load averages of 33-42 on 32 cores,
two runs of `sum/healthy` then had five exact sums of 9.3-20.0 s. Consecutive sums raised the disk writes from 607 and 575 to 758 and 704 bytes per transaction, and
the p99 of the excess from 11 and 91 to 56 and 176 ms. The second run also refused 0.5% of its transfers, and its baseline none.

## Checks

The [storage simulation](storage-simulation.md) gives each write a clock, turns many into deltas, and applies them in clock order, which the
store never does. Its first workload produced a total that the log lacks in only 10 reads of 100 seeds; two hot counters raised that to 11,000 in 2,500 seeds.
These deliberate faults each failed it within 16 seeds, and also a unit test: using a delta's logged total, ignoring the clocks of older
buffers, not advancing a checkpoint's clock, and trusting the leader's cache for a key with later writes.

One of those 2,500 seeds found an older race. Loading filters published a version, which removed a discarded store while an arriving snapshot
removed it too, and the node stopped. Only a new checkpoint now removes it.
