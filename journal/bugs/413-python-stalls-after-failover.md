# Bug 413: the Python library stalls after a failover with a large backlog

**Found by** a tester (a model) of the clients. It is a regression of the fix of [bug 342](342-libraries-keep-an-unsent-surplus.md).

**Symptom.** A node was killed while 49,000 writes were pending. The event loop stalled for 4 to 9 s, and in two of four runs over 32,000 writes ended as unknown.

**Cause.** Each refusal scanned the queue, which was full of resends that the scan skips.

**Fix.** The refusals of 50 ms share one scan. The other libraries already scan once a tick.

**Test.** `test_refusals_of_one_batch_share_a_scan_of_the_queue`.

**Cost.** The surplus of an overload ends up to 50 ms later.
