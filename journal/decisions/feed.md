# The change feed

## The problem

Nothing could follow the confirmed transactions. A warehouse had to repeat `export`, which has neither request ids nor transactions.

## Where it runs

| Option | Result |
|---|---|
| On the nodes | Not built. Clients would need no second address, but decoding would compete with commits for the node's memory budget. A node's log also lasts only minutes at peak, and can be decoded only from a checkpoint that is older than the cursor, so resuming needs the archive anyway. |
| In each consumer | Not built. Five libraries would need the log's decoder, and the admin role. |
| On the archivers, proxied by the nodes | Not built. Every byte would pass a node, and a slow consumer would hold one of its threads. |
| On the archivers, with a redirect (chosen) | Archivers announce their address to each node every second. The cluster file needs no list, and a library needs one loop over addresses. |

## Decisions

- **A cursor is a token.** The design had a whole stamp, because clocks tie. If a batch never ends within a clock, the clock suffices. An export's token then starts
  a feed, and a cursor names an instant for `restore --at` or a snapshot read. The cost is that a batch has no hard size limit.
- **Amounts, not balances.** Deltas resolve out of stamp order, so the logged result of one may include later ones.
- **Reserved items are included,** against the design, because `export` has them and a replay must equal it.
- **A stream that catches up is ordered,** also if it asked for no order. Its switch to the shared transactions then repeats nothing.
- **A row below its shard's resolved clock fails the stream.** The protocol excludes it. If it ever happened, a consumer would otherwise miss a payment in silence.
- **`--output` resumes from the file itself.** With a separate cursor file, a crash between the two writes repeats a batch, and a kill can leave half a line.
- **Heartbeats, not gRPC keepalive,** detect a paused archiver. Go's gRPC cannot ping more often than every 10 s.

## Measurements

`scripts/benchmark_archive.py --duration 10` ran `payments` at 250,000/s on 40 million accounts, with a directory archive and no fault. Each row is one run, in this order.
The machine's host was busy: the last column is how long its 32 cores together waited for the host. "Shared polls" is the version that polls the shards of one node in one call,
decodes on a quarter of its cores, and uses `SCHED_BATCH`. These three changes were not measured separately.

| Case | Shared polls | Excess p99, ms | Feed delay p50, s | Archivers, cores | Wait, s |
|---|---|---|---|---|---|
| No archivers | | 10.8 | | | 159, with the import |
| Ordered feed | yes | 20.7 | 0.40 | 3.2 | 90 |
| Ordered feed | no | 42.0 | 2.06 | 3.5 | 313 |
| Unordered feed | yes | 35.8 | 1.03 | 3.5 | 208 |
| No archivers | | 41.5 | | | 393 |
| Backup alone | yes | 18.7 | | 1.4 | 135 |

The two runs without archivers differ by 31 ms, so these runs cannot show an addition of 2 ms, nor a gain from shared polls. The quieter ones suggest 8 to 10 ms.
The workload has about 190,000 writes a second. The feed kept up with them in one run of three, and caught up from the archive at 274,000 and 300,000/s.
The newest restorable instant was at most 5.6 s old. A restore took 1.4 s from a backup, and 4.3 s from the log alone; neither result was started or compared.
An import of 20 million rows ran at 997,000 rows/s, limited by its one parsing thread.

The local archivers at first shared 7 cores with the link emulator and the load generators, and now use their site's. With an unordered consumer, in three alternating runs of 8 s on a quieter host,
that lowered the p99 excess from 15.5-24.8 to 12.7-14.0 ms; two of the earlier runs also waited for the host. The median delay was then 0.15 to 0.16 s, and the feed kept up in all six runs.

## Not done

- The feed takes about 10 µs of CPU time per transaction. A stream builds generated messages, `ShardDecoder` decodes the open records twice, and each step visits every partial transaction.
- Each stream that is behind decodes all shards by itself, so many consumers that restart at once multiply that cost.
- No test puts a gap in the middle of an archive, or stops a consumer until it falls behind the shared transactions.
