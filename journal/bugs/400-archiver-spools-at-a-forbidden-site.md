# 400: An archiver spools a moved shard at a forbidden site

**Found by** a model that read the code.

**Symptom.** After `move-replica` and `permit-sites`, the archiver of the omitted site kept writing the shard's new transactions to its spool: for three minutes, or for as long as the archive was unreachable.

**Cause.** The handover to the next archiver ignored the permitted sites.

**Fix.** If none of an archiver's sites is permitted, it stops copying the moved shard, uploads its objects without the standby delay, and deletes its position.
The archiver of the new node has been copying since the move began.

**Test.** `test_spools_no_shard_at_a_forbidden_site` in `tests/archive/test_archiver_faults.py`.

**Cost.** Log that was spooled while the site was permitted stays there until the archive is reachable, because it may be the only copy. A shard whose permitted sites have no archiver stops being archived at once instead of after three minutes.
