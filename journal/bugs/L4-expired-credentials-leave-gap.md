# An archiver whose S3 credentials have expired could leave a gap

**Found by** a review of the known limits (by a model).

**Symptom.** By reading: its uploads fail, and a restart with the same credentials exits.

**Cause.** [Bug 185](185-archiver-cannot-start-during-outage.md).

**Fix.** It starts and spools with credentials that an archive it has found before refuses. It logs the server's error, the archive's age raises the alert, and a stop exits with 1. After a restart with new credentials it uploads the spool. It still does not renew them.

**Test.** `test_an_archiver_that_starts_during_an_outage_leaves_no_gap` in `tests/archive/test_s3_errors.py`, with `ExpiredToken`.

**Cost.** None.
