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
