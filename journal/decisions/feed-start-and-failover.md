# Where a feed starts, and when it leaves a server

## The start

A feed without a cursor promises what follows its call. Testers showed that it skipped 5 s for each silent archiver, and in Python and TypeScript everything before the first iteration.
Only the last option was built, so the others have no measurements.

| Option | Why not |
|---|---|
| The library first reads a `FRESH` token | That read also waits for a failover or an outage, and skips what commits meanwhile. It needs a key within the grant, or one of the cluster's 128 pins. `readFeed` in TypeScript cannot wait for it. |
| A node's list of archivers carries a cursor | A paused node skips 5 s, as a paused archiver did. |
| The request has its age, which the archiver subtracts | It misses the time that the request spends in the socket of a paused archiver. |
| The library restarts the stream, as long before the first cursor as the call is old | It needs no wall clock, but every feed would start a round trip early, and repeat commits from before its call. |
| The request has its age and the consumer's wall clock (chosen) | The age bounds the start from above, and the age plus 10 s from below. The wall clock only selects within that range. |

With correct clocks, the start is exact to their error. With a wrong one, it is at most 10 s early, or late by the time that the last request waited.
Trusting the consumer's clock was a wrong guess: one that was 8 s behind repeated history. So was trusting the node that names the archivers: one that was 30 s ahead skipped transactions. The libraries now check their own time against that node's, which it sends only while its clock agrees with the cluster time.

## Slow links

gRPC does not show the progress of a message. The archiver could announce each batch's size, and the consumer could wait for that at a minimum rate. But a consumer that catches up always
gets batches of 1 MiB, so at 16 KiB/s it would need a minute to leave a paused archiver. Instead the timeout grows after a stream that had begun, as that of a request does.
The wait for the first batch, which is empty, never grows, so a second paused archiver still costs only 5 s.
