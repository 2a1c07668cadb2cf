# Bug 52, a client's stream: reads of a stalled shard stopped its other requests

**Found by** an independent tester (a model) of the clients.

**How it showed.** One shard had no majority, and a client submitted 3,000 small gets for it. The median of its deposits on a healthy shard went from 12 ms to
over 1 s, and some ended as unknown.

**Cause.** A stream's window counts each read with its expected result, which is 256 KiB until results have been seen. So 256 gets closed it, and
the node read nothing more, probes included. The stalled shard never gave the results that would have lowered the estimate.

**Fix.** When a full window has a shard that has given no result for 500 ms, that shard's unanswered reads count only with their own bytes, until its next
result. Aborts are no progress. The estimate only paces reads; the node's pools bound the memory of results, as they do for a stream that has seen only small ones.

Rejected:
- A smaller first estimate: a stream that reads large values would still be closed by its mean.
- Refusing the stalled shard's reads: they would use up the client's resend budget, and fail during an ordinary election.
- Exempting all of its sends from the window: under overload every shard is slow, and the pause would turn into refusals.

**What remains.** The stream pauses once, for up to 600 ms, before the shard counts as stalled. It still pauses at its limits of 65,536 sends and 64 MiB of
requests, and for large results that wait for another shard than their first or for their confirmation.

**Test.** `tests/server/send_window_test.cc`.

**Cost.** Two hash table look-ups for each send with results. Not measured.
