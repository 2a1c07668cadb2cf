# Bug 83: a `transact` body that reads from several threads fails

**Found by** an independent tester (a model) of the fixes of request ids and clients.

**Symptom.** With four threads that each prefetch 2,000 keys, 8 of 30 calls raised `KeyError`, and their ids were rejected for good.

**Cause.** `_fetch_reads` shares `prefetch_keys` between the threads without a lock.

**Fix.** Every call of the body holds a lock of the attempt, and a read releases it while it waits. Threads thus interleave only where tasks do, which also covers the
buffered writes and scans. A call that outlives the body raises `RuntimeError`; it could change the commit between its two sends.

Rejected: holding the lock during a read, which would serialize the round trips that the threads exist to overlap.

**Test.** `tests/python/test_body_threads.py`.

**Cost.** An uncontended lock for each call. The C++ transaction is for one thread, as its header says.
