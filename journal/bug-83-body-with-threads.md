# Bug 83: a `transact` body that reads from several threads fails

**Found by** an independent tester (a model) of the fixes of request ids and clients. It is open, and was not tried on `2334fa5`.

**Symptom.** With four threads that each prefetch 2,000 keys, 8 of 30 calls raised `KeyError`, and their ids were rejected for good.

**Cause.** `_fetch_reads` shares `prefetch_keys` between the threads without a lock.

**Left to try.** A lock around the attempt's state, or a clear error for a second thread that does not reject the id.

**Test.** `tests/reproductions/transact_threads_reject_valid_body.py`, expected to fail.
