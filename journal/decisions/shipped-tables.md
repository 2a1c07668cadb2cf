# Tables that are built once

## Problem

Each of a shard's three copies sorts and encodes the same rows. [An estimate](worker-capacity.md#what-remains) said that followers that receive their leader's tables would save 3.5 us per transaction of `payments`.

## The prototype

[shipped-tables.patch](shipped-tables.patch) applies to `4204d7b3`, which has [the cheaper flush](flush-cost.md). The leader announces its last durable checkpoint with each heartbeat. A follower pulls it as a snapshot while it
keeps receiving the log, reuses the tables that it has, and runs no compactions. It checks a table's checksum, but not the order of its rows. It flushes only if its write buffers are full. `TIDELINE_TABLE_SHIPPING` selects one of two designs:

| Design | A follower |
|---|---|
| `buffered` | Applies the log to its write buffer as before. When the tables arrive, it discards the buffer, and applies the epochs after their checkpoint again |
| `unapplied` | Keeps the log since the checkpoint in memory, and applies it only to become the leader |

Splits, digests, purges and the archive were not made to work with either, and the simulator did not run them.

## Measurements

All runs passed their audits. The first table is `payments` at 800,000/s for 16 s on 32 cores, with 6 million accounts and `--log-retention 512MiB`. Each follower installed about three checkpoints per run, and none compacted.
The designs alternated, and each cell has two runs. The host was contended: the second run without shipping refused 310,000 sends.

| | Each copy flushes | `buffered` | `unapplied` |
|---|---|---|---|
| Server CPU per transaction, us | 20.9; 21.6 | 20.6; 20.5 | 18.4; 19.5 |
| Flushes, transfers and their checks | 2.11; 2.49 | 1.12; 1.11 | 1.11; 1.10 |
| Workers | 14.1; 14.9 | 14.7; 14.6 | 12.7; 13.2 |
| Transport | 0.97; 0.82 | 1.10; 1.09 | 1.09; 1.21 |
| **Bytes between sites per transaction** | **203; 197** | 317; 318 | 306; 318 |
| Excess p99, ms | 33; 655 | 47; 46 | 141; 52 |

The next runs had six cores, 40,000/s, 500,000 accounts and one worker per node, with three shards for the crash and five for `local-reads`.

| | Each copy flushes | `buffered` | `unapplied` |
|---|---|---|---|
| `leader-crash`: confirming again after, ms | 450; 435 | 449; 433 | 465; 461 |
| Snapshot read of one account, mostly at its leader: p50, ms | 2.7 (one run) | 2.5 | 2.4 |
| Snapshot read of two merchants: p50 | 211; 201 | 221; 223 | **360; 397** |
| The same: p99 | 410; 422 | 426; 434 | **827; 926** |
| Snapshot read of ten merchants: p50 | 385; 389 | 389; 385 | **705; 762** |

One shard failed over in those crashes, with at most one checkpoint's epochs to apply. A worker that takes over several shards would stall for the sum.

## Decision

**Neither is kept.** Both send 55 to 60% more bytes between sites, before any compaction. A deep store [rewrites almost as many bytes as it flushes](history-tables.md), so shipping those too would about double the bytes.

- `buffered` gains 0.3 to 1.1 us, which is within the noise of these runs. It saves 1.0 to 1.4 us in the store's threads, and spends part of that on the transfer and on applying epochs twice.
- `unapplied` gains 2.1 to 2.5 us, about a tenth. But its followers cannot serve snapshot reads, so reads of distant shards take almost twice as long.

Both would also save two thirds of the compactions' CPU, which these runs were too short to show. A follower's tables would be copies of the leader's, so a table that the leader's memory has corrupted would
reach all three, where today two good copies remain.

Wrong guess: the 3.5 us. It assumed the earlier cost of a flush, and a free transfer.
