# 408: After a gap, `archive verify` reports a log object that never existed

**Found by** an independent tester (a model) of the operator's tools, in two runs with gaps. Their restores were right.

**Cause.** A repair that starts at a base within a gap did not mark its first object as following a gap.

**Fix.** It does.

**Test.** `test_verify_accepts_a_log_that_was_repaired_from_a_base_within_a_gap` in `tests/archive/test_s3_errors.py`.

**Cost.** None.
