# A restore drops grants and revocations

**Found by** the tester who followed the manual as a new user (a model).

**Symptom.** A cluster file that was written as the steps of a restore said admitted every certificate of the authority, also revoked ones.

**Cause.** The rules lived only in the old cluster file, and the steps did not mention them.

**Fix.** Archivers, at each start and reload, and `backup` write the names with grants and the revoked serial numbers to the archive's object `access`. A restore with TLS refuses a cluster file that lacks one of the revocations, or has no grant, and names what is missing. It does not compare the grants, because a standby may have other clients.

A tester (a model) read that an archiver with an outdated cluster file overwrote the record, and that a restore ignored `allow_all_without_grants`. A writer now adds to the recorded revocations, and the restore accepts that setting.
Two writers with different files at one instant can still lose an entry, until the next start or reload.

**Tests.** `test_restore_keeps_the_grants_and_revocations` in `tests/server/test_revocation.py`, and `AccessRecordTest`.

**Cost.** One more object, which 0.3.0 ignores. An archive without it, or with a damaged one, restores without the check, because the data matters more.
