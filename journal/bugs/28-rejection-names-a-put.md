# Bug 28: a rejection for size named an operation that cannot fail

**Found by** an independent tester (a model) of the commit protocol.

**How it showed.** The results of two shards together exceeded 8 MiB. The answer was `RESULT_TOO_LARGE` at operation 0, a put.

**Cause.** `VoteTally` left `failed_operation` at 0. The gateway of snapshot reads named the first operation of a shard, which may be a check.

**Fix.** `make_result_limit_rejection` walks the results that were added last, and names the one that crosses the limit.

**Test:** `tests/scenarios/result_limit_test.cc`. **Cost:** none.
