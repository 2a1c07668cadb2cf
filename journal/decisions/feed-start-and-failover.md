# Where a feed starts, and when it leaves a server

## The start

A feed without a cursor promises what follows its call. Testers showed that it skipped 5 s for each silent archiver, and in Python and TypeScript everything before the first iteration.
The last two options were built.

| Option | Why not |
|---|---|
| The library first reads a `FRESH` token | That read also waits for a failover or an outage, and skips what commits meanwhile. It needs a key within the grant, or one of the cluster's 128 pins. `readFeed` in TypeScript cannot wait for it. |
| A node's list of archivers carries a cursor | A paused node skips 5 s, as a paused archiver did. |
| The request has its age, which the archiver subtracts | It misses the time that the request spends in the socket of a paused archiver. |
| The library restarts the stream, as long before the first cursor as the call is old | That cursor comes from a fresh read, so every feed would start a round trip between continents early. |
| A node remembers the lowest resolved clock of each instant | It needs no clock, but starts as early as the slowest shard is behind: every feed would repeat the commits before its call. |
| The request has its age and the consumer's wall clock, which a node's may correct | Three testers broke it, with a slow consumer, a fast node, and both with a paused archiver. Trusting either clock was a wrong guess. |
| A node sends the cluster's time, and the library subtracts the call's age at its arrival (chosen) | The node read that time before the arrival, so each delay only makes the start earlier. It removed a field, and the wall clock from five libraries. |

The node's time is not its own clock. Each peer already reports the highest clock that it follows, and the node takes the lowest of those, in the middle of their round trips, and its own.
The lower bound of the sites' median would be 45 to 80 ms early at all times, which is more than a commit takes.

The result is also at most the median of those middles. Leaving that out was a wrong guess: it made the start exact while one fast clock leads the stamps, but the time then stepped when such a node joined, and a tester (a model) lost 0.8 s of
writes between a call and a late answer. A history of the steps in each node would avoid both, but a node that has just started has none. So one fast clock now makes a feed start up to 1 s early.

**What no design can do.** A call is an instant at the consumer, which the cluster learns only within a round trip. Without trusting the consumer's clock, a start is therefore either late or early by up to that time. This one is early, by the answer's travel time.
A commit that the consumer knows of was confirmed at least that long ago, so it is repeated only if the list is delayed more than the commit took.

**Clock steps.** The subtraction assumes that the clocks of most sites did not step forward between the call and the node's answer. No single clock can cause that. After a corrected jump of most clocks, the stamps are ahead of the time and almost stand still.
The archiver then adds that lead, less 1 s, which it measures against a node. Such a feed skips nothing, but repeats up to a million commits of each shard.

## Slow links

gRPC does not show the progress of a message. The archiver could announce each batch's size, and the consumer could wait for that at a minimum rate. But a consumer that catches up always
gets batches of 1 MiB, so at 16 KiB/s it would need a minute to leave a paused archiver. Instead the timeout grows after a stream that had begun, as that of a request does.
The wait for the first batch, which is empty, never grows, so a second paused archiver still costs only 5 s.
