# Deleting the last grant opens all access

**Found by** the tester who followed the manual as a new user (a model).

**Symptom.** After the only `[[clients]]` table was deleted, its read-only caller could write everything.

**Cause.** "No grants" meant both "never configured" and "all removed".

**Fix.** A node that loads a grant creates the empty file `grants_required` in its data directory. From then on a name without a grant gets nothing, after a reload and after a restart. An archiver reads its node's file. The denial says how to allow every certificate again.

Refusing the reload was the other option. It would protect against an old file that is deployed by mistake, but the deleted grant would go on working, and so would a certificate that the same file revokes. The topology could hold the flag for all nodes, but only with a new format, and only while shard 0 has a leader.

**Tests.** `AccessTest.DeletingTheLastGrantAllowsNothingUntilTheMarkerIsDeleted`, and `test_archiver_admits_nobody_after_the_last_grant_is_deleted` in `tests/server/test_revocation.py`.

**Cost.** One more file, which 0.3.0 ignores. A cluster file that lacks its grants by mistake now refuses all clients of that node. A node with a new disk has only its cluster file.
