# Bug 89: a pin expired behind its own client's backlog

**Found by** an independent tester (a model) of the libraries.

**Symptom.** An `AsyncClient` pinned a snapshot, and then wrote for 46 s with more requests than its bounds admit. The pin had expired, although its object existed.

**Cause.** A renewal waited in order: for the client's bounds, in its queue, and in C++ for the limit on unanswered bytes.

**Fix.** A renewal passes all three. It still follows what the stream has already taken.

**Tests.** `SnapshotTest.RenewalPassesTheRequestsThatWaitForTheStream` and `test_renewal_passes_the_requests_that_wait_for_capacity` fail without the fix.

**Cost.** None.
