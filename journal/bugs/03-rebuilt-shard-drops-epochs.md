# Bug 3: a rebuilt shard dropped confirmed epochs and voted

**Found by** an independent tester (a model) of recovery.

**Symptom.** After `rebuild` of one shard's directory, a strict read returned 100 after a confirmed 150.

**Cause.** The log held a discarded history up to a snapshot's index and the real one after it, without a gap. Only the lost manifest knew of the snapshot. `EpochLog` dropped everything behind the mismatch of terms in silence.

**Fix.** Whenever `EpochLog` drops stored epochs, it keeps their end in the vote state as `min_log_end`, and the replica elects no shorter log. That also covers an older copy of the directory. `rebuild` now marks a store that had a checkpoint, so that the next start treats it as damaged.

**Test.** `EpochLog.ReplicaThatDropsAcknowledgedEpochsElectsNoLogWithoutThem`, `FileIdentityTest.AMountPointWithTheFilesOfInitIsRefusedUntilItsLossIsDeclared`, and the planted bug `forget_lost_epochs`.

**Cost.** Two more fields in each vote state.
