# The renewal of a pin waits behind the client's backlog

**Found by** an independent tester (a model), by reading.

**Symptom.** In the simulated dispatchers of Go, Java and TypeScript, a renewal was not sent while earlier requests were queued. A backlog of 15 s would have lost the pin. It was not tried on a real cluster.

**Cause.** Only C++ and Python gave renewals priority.

**Fix.** A renewal bypasses the queue, the pacer and the resend budget.

**Test.** The dispatcher's unit test in each of the three libraries.

**Cost.** None.
