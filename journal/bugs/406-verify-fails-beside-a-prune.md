# 406: `archive verify` reports objects that a concurrent prune deletes

**Found by** an independent tester (a model) of the operator's tools, in 8 of 13 calls with `--keep 20s`.

**Cause.** It lists the archive once, and reads a shard's oldest objects up to hours later.

**Fix.** After a failed check, it looks at the archive again. It omits the problem if the base or the backup is gone, if the base has lost its log to a prune, or if the log object is gone and `pruned` covers it.

**Test.** `test_verify_reports_no_object_that_a_concurrent_prune_deletes` in `tests/archive/test_s3_errors.py`, which also deletes an object that is kept. The tester's script passed five of five calls.

**Cost.** A few requests for each problem. An old base that something else deletes during the check is not reported, as it would not be by a later one.
