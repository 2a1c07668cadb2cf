# Bug 94: a send was aborted for a provisional answer that it had declined

**Found by** an independent tester (a model) of histories.

**Symptom.** A cross-shard write with a get lost a lock conflict, and the value changed before its retry. It was aborted as `lock_conflict` although it was `final_only`. A resend committed.

**Cause.** The origin may commit only with the results of its provisional answer, and did not know that the client had got none.

**Fix.** `Submit` says so, and neither the origin nor the gateway then compares results.

**Test.** `LockQueue.RetryWithOtherResultsCommitsIfTheClientHasDeclinedTheProvisionalAnswer` fails without the fix.

**Cost.** One byte for each `Submit`.
