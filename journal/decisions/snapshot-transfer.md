# The speed of a snapshot transfer

[The list of rules](../../src/protocol/replication/README.md#snapshots) describes the result.

## The problem

A follower requested one chunk of 2 MiB, stored it, and only then requested the next. That gave 9 to 15 MB/s over a round trip of 90 ms, and hours of two copies for a shard of 94 GB. Only the leader sent, and each copy has its own
files, so a change of leader discarded the progress.

## Options

| Question | Option | Verdict |
|---|---|---|
| A window | The sender pushes, and the receiver acknowledges | The sender needs state for each transfer, and its own recovery from losses |
| | The receiver repeats its request with a count of chunks to skip | Chosen. The stores stay stateless, and any surprise resets the window to one chunk |
| Both other copies | Halves of one shard from each | Their tables differ, so the halves would need one epoch index and rewritten rows |
| | One source per shard, chosen by the shard's id | Chosen. A node's rebuild loads both, and a move within a site sends nothing over the WAN |
| A change of leader | The former leader finishes | Chosen in its general form: any replica serves, and the receiver keeps its source |

## Measurements

A shard of 1.0 GB of `opaque` payments on an otherwise idle machine of 32 cores, with emulated round trips of 90 and 145 ms to the two other copies, under 50,000 payments a second. Three runs with the window, while one thread
still stored and checked all tables:

| From the offer to the installation | After the first 2 s, in which the link's rate rises | p99 excess of single-shard payments at the other two sites |
|---|---|---|
| 9.8, 10.1 and 11.7 s | About 130, 130 and 110 MB/s | 8 to 10 ms |

That thread was the limit. It used 4.4 ms of CPU time per MB, and also waited for each table's sync and for reading it back. Up to three tables are now checked by other threads. That change has not been timed on a quiet machine.

## Tests that changed

- `LeaderReadsNoChunkWhileThePoolIsFull` is now `NoCopyReadsAChunkWhileItsPoolIsFull`, and fills the pools of both possible sources.
- `CatchUpWithSlowSnapshot` has chunks of 16 instead of 256 bytes, so that its transfer is still incomplete when the test needs that.
