# Bug 65: a shard directory from before a restore erases later commits

**Found by** an independent tester (a model) of disks.

**Symptom.** The whole cluster was restored and confirmed a balance of 6,000. One node then got one shard directory from before that restore. It took the shard, a strict read returned 1,050, and `status` was healthy.

**Cause.** A restore keeps the incarnation, so the manifest's owner matches. The local witness proves only the log, and nothing ties the store to the log: `EpochLog` raises the term to the checkpoint's, so the discarded history wins the election.

**Open. Left to try:** record in each manifest the salt and sequence of the log at its checkpoint, and treat a store that its log does not know as damaged. That changes a format. A checkpoint whose term exceeds every term of the log could also count as damage, but that misses equal terms.

**Test.** `tests/reproductions/store_of_discarded_history_erases_commits.py`, expected to fail.
