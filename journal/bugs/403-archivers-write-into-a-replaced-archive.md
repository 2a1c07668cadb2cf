# 403: Running archivers write into a replaced archive with their old key

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** The archive was deleted, and `backup` started a new one at its URL with another key. The archivers resumed with the old key. `archive status --max-age` and their exit statuses passed, but the newest instant could not be restored.

**Cause.** An archive compared its object `cluster` only when it was opened. Afterwards the stores only checked that it exists.

**Fix.** `Archive::check_identity` reads and compares it before each write, before a spool drops an object, and before a prune deletes any. After a mismatch of the key, the id, the shards or the incarnation, the log stays in the spool, and the archive's age raises the alert.

**Tests.** `PruneTest.ChangesNothingInAnArchiveThatHasReplacedTheOpenedOne`, and `test_an_archiver_writes_nothing_to_a_new_archive_with_another_key` in `tests/archive/test_s3_errors.py`.

**Cost.** On S3 the read replaces the earlier probe, and a standby archiver makes one more GET for each object that it drops. A damaged `cluster` now stops the uploads, as it stops every restore.
One write that is in progress during the whole replacement can still reach the new archive.
