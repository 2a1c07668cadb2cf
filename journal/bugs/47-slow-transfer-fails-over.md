# Bug 47: a slow upload or download failed over for ever

**Found by** independent testers (models) of the clients: first the upload, then the download.

**How it showed.** With several endpoints and 2 MB/s to each, a transaction of 6 MB was sent 35 times and ended as unknown. An export over
10 Mbit/s read no row.

**Cause.** Probes and their answers queued behind the transfer on the same stream, so the node seemed paused, while the idle others confirmed.
With one endpoint, the limit on silence ended any transfer of over 10 s in the same way.

**Fix.** While an overdue endpoint has a send that may take long, it is also probed on a second connection, and those confirmations count for it.
A paused or cut-off node confirms on neither, so failover is as fast as before. Large requests and snapshot pages are known to be long. The size
of another answer is unknown, so a request counts as long once a send of it was lost, or if it may not be resent.

Rejected:
- Starting the clock after the write: a write ends when the kernel has the bytes, never ends at a paused node, and says nothing of downloads.
- An allowance by size: it guesses the link's speed, and delays failover.
- A second connection for every overdue endpoint: one dead connection to a healthy node would hold ordinary payments for 10 s instead of 1 s.
- The socket's counters: neither gRPC library exposes the socket.

**Tests.** `tests/client/slow_link_test.cc` and `tests/python/test_slow_link.py`.

**Cost.** One more connection during such a transfer. If only the first connection dies while it has such a send, the client leaves it when TCP gives
up, after 10 s, or at that request's timeout, instead of after 1 s.
