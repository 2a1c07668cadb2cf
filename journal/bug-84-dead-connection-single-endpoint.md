# Bug 84: with one endpoint, a long request keeps all others on a dead connection

**Found by** an independent tester (a model) of the fixes of request ids and clients. It is open, and was not tried on `2334fa5`.

**Symptom.** A deposit was unknown after 20 s, although new connections to its node worked. Without the long request it committed after 10.4 s.

**Cause.** `_end_stream_if_stalled` moves short sends only if another endpoint is current.

**Left to try.** Move them to the second connection, which the probes already use.

**Test.** `tests/reproductions/dead_connection_blocks_single_endpoint.py`, expected to fail.
