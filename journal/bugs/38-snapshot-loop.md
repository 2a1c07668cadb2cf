# Bug 38: a snapshot that outlasts the log needs another

**Found by** an independent tester (a model) of replication.

**Symptom.** A follower installed one snapshot after another, although its link had twice the bandwidth of the writes.

**Cause.** The log kept at most four times `log_retention` for it.

**Fix.** While a follower requests snapshot chunks or old epochs, the log may also take half of the free space beyond twice the disk reserve. A multiple of the snapshot's size was rejected: the log is the whole node's, so its growth depends on the
other shards. Keeping each flushed run for the follower would need no log index, but would give it hundreds of runs.

**Test.** `SlowTransferTest.TheLogKeepsTheEpochsAfterTheSnapshotWhileTheDiskHasSpareSpace`. The test of the limit of four times now runs without spare space.

**Cost.** Disk space during a catch-up, and a longer start if the node restarts then. The memory of the log's index still bounds it, which the README's limits say.
