# Bug 52, a client's stream: reads of a stalled shard stopped its other requests

**Found by** an independent tester (a model) of the clients.

**How it showed.** One shard had no majority, and a client submitted 3,000 small gets for it. The median of its deposits on a healthy shard went from 12 ms to
over 1 s, and some ended as unknown.

**Cause.** A stream's window counts each read with its expected result, which is 256 KiB until results have been seen. So 256 gets closed it, and
the node read nothing more, probes included. The stalled shard never gave the results that would have lowered the estimate.

**First fix.** When a full window has a shard that has given no result for 500 ms, that shard's unanswered reads count only with their own bytes, until its next
result. Aborts are no progress. The estimate only paces reads; the node's pools bound the memory of results, as they do for a stream that has seen only small ones.

Rejected:
- A smaller first estimate: a stream that reads large values would still be closed by its mean.
- Refusing the stalled shard's reads: they would use up the client's resend budget, and fail during an ordinary election.
- Exempting all of its sends from the window: under overload every shard is slow, and the pause would turn into refusals.

That left a pause of up to 600 ms before the shard counted as stalled, a pause at the stream's limits, and reads that waited for another shard than their first or for their
confirmation. The cause of all was that pacing the reads meant not reading the stream.

**Second fix.** A send with results that may not start is set aside (`DeferredReads`), and the node reads on. `ReadPacer` groups such sends by their set of shards, and counts them
until their final answer. A group with fewer than 16 in flight may use a reserve of the window, so healthy reads pass before any stall is known. A stalled group is refused at
seven eighths of the stream's limits.

**Limits.** A stream sets aside up to 4 MiB, and all streams together a quarter of the buffers for answers. Beyond that it pauses until the stall is known, after 500 ms.
Results of megabytes, or stalled reads in over 1,000 distinct sets of shards, can use up the reserve; other reads then wait as long, and other writes do not. Writes without results
still pause the stream at its documented limits.

**Tests.** `tests/server/send_window_test.cc`. Its three tests of the first fix now test the same rules on `ReadPacer`. In the reproduction, the slowest deposit beside 3,000 stalled
gets took 180 ms on a busy machine, where the node had paused for 500.

**Cost.** Each send with results finds its shards, and one that is set aside is copied and parsed twice. A pending send has 40 bytes instead of 32. Not measured.
