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

## Clock steps

The subtraction first assumed that the clocks of most sites did not step forward between the call and the node's answer. A step of an hour made the start an hour late.
Each node now checks its time against its monotonic clock (`FeedClock`), and lists the forward steps with their ages. The library subtracts those since its call.

| Option | Why not |
|---|---|
| The node answers with its lowest time of the last minute | A call can be older, because Python and TypeScript ask at the first iteration. All feeds of that minute would repeat commits. |
| The request has its age, and the node subtracts the steps | As above, it misses the time in a paused node's socket. |
| The archiver subtracts them | It cannot tell whether the node answered before the step or after it. |

A node keeps 32 steps. Jitter and drift fill that list, so it merges the pair that costs the smallest fraction of a call's age. Merging the smallest steps was a wrong guess: under drift,
those are the newest, and every feed would start early. With a drift of 500 ppm, a unit test finds no start late, and none early by over 1% of its call's age.

After a corrected jump, the stamps are ahead of the time and almost stand still. The archiver used to add that lead, as it was when the request reached it. That skipped commits if the jump or its correction fell within the call.
The node's time now includes the lead: it is at least the lowest clock that its replicas have applied, less 1 s. The lead then has the same history as any other step.

**What remains (193).** A node that has started during the call does not know the steps before its start. Its disk shows only a gap in the stamps, and a step and an outage leave the same gap.

| Option | Why not |
|---|---|
| Count the gap as a step | After each plain restart, such a feed would start as early as the node was down, perhaps before the archive does. |
| Refuse a call that is older than the node | A consumer with one endpoint, or one that outlives a restart of the cluster, could never start. |
| Exchange the steps between peers | It changes the hello, and still fails if all nodes restart. |

**What remains (410).** While the stamps stand still, each commit adds 1 µs, so the margin of 1 s and the call's age cover up to a million commits of each shard. A tester (a model) got all 1,110 commits since a jump, 57 s after it.
Neither can shrink: the shards' clocks stop as far apart as the corrections were, and a node sees only its own replicas. An exact start needs a fresh read of all shards that has completed before the call.
That takes such reads all the time, and a second history in the answer. It was not built, because it only avoids repeats, and only until the time has reached the stamps.

## Slow links

gRPC does not show the progress of a message. The archiver could announce each batch's size, and the consumer could wait for that at a minimum rate. But a consumer that catches up always
gets batches of 1 MiB, so at 16 KiB/s it would need a minute to leave a paused archiver. Instead the timeout grows after a stream that had begun, as that of a request does.
The wait for the first batch, which is empty, never grows, so a second paused archiver still costs only 5 s.
