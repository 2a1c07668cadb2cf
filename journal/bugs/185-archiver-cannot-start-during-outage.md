# An archiver that starts while the archive is unreachable exits

**Found by** a tester (a model) who read the code against outside specifications.

**Symptom.** It exited after 3 s, and so spooled nothing.

**Cause.** It opened the archive before the spool, and needed it to learn where an empty spool continues.

**Fix.** The archive opens at its first successful access. Only another cluster, a wrong key, or a permanent error of an archive that the spool has never found ends the start. The spool keeps each shard's position, every 30 s and at a stop.

**Test.** `test_an_archiver_that_starts_during_an_outage_leaves_no_gap` in `tests/archive/test_s3_errors.py`, `SpoolTest.RemembersItsArchiveAndPositionsUntilTheUrlChanges`.

**Cost.** One small synced file for each shard every 30 s.
