# Bug 282 (open): `archive status` lists instants whose log is in Glacier

**Found by** an independent tester (a model).

**Symptom.** A lifecycle rule moved the log objects of at least 128 KiB to Glacier. After a prune, `archive status` listed an instant that needs such an object, and its restore failed.

**Cause.** The status trusts the object `summary` (bug 234) for the log between a shard's first 1,000 objects and its last base. It lists everything only if an object that it does list is offline, and a rule with a size limit may move none of those.

**Not fixed.** Only a list shows an object's storage class, and listing the whole log for each status is bug 234 again. A prune could list everything at intervals and write the gaps to the summary, which would limit the error's duration.

**Test.** `test_status_with_a_summary_omits_the_instants_of_an_offline_log` in `tests/archive/test_s3_errors.py`, a strict expected failure.
