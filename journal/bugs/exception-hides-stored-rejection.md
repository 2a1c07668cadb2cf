# A repeat raised its body's exception although the id had another rejection

**Found by** an independent tester (a model) of the clients.

**Cause.** Both calls store their rejection with the same operations, so the second is a duplicate. The libraries compared the reasons only after a rejection of their own.

**Fix.** An exception or an invalid request counts as `CHECK_FAILED` in that comparison. **Cost.** None.

**Tests.** `InteractiveTest.StoredRejectionOfAnotherRunReplacesException`, and `test_stored_rejection_of_another_run_replaces_exception`.
