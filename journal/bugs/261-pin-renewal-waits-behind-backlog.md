# Bug 261: the renewal of a pin waits behind the client's backlog

**Found by** an independent tester (a model) of the clients.

**Symptom.** In TypeScript, an open snapshot expired while its client had 20 MB of writes for a slow link. Go and Java had the same queue.

**Cause.** Only C++ and Python gave renewals priority.

**Fix.** A renewal bypasses the queue, the pacer and the resend budget.

**Test.** The dispatcher's unit test in each of the three libraries.

**Cost.** None.
