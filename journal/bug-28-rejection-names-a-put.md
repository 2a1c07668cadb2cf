# Bug 28: a rejection for size named an operation that cannot fail

**Found by** an independent tester (a model) of the commit protocol.

**How it showed.** The results of two shards together exceeded 8 MiB. The answer was `RESULT_TOO_LARGE` at operation 0, a put.

**Cause.** `VoteTally` left `failed_operation` at 0.

**Fix.** `make_result_limit_rejection` walks the results that were added last, and names the one that crosses the limit.

**Test:** `ResultLimit.RejectionNamesTheGetThatExceedsIt`. **Cost:** none.
