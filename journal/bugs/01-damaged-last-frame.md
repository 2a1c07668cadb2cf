# Bug 1: a damaged last log frame erased a confirmed payment

**Found by** an independent tester (a model) of storage, and one of replication.

**Symptom.** With one copy behind and after a crash of all nodes, one flipped bit in the last frame of one log erased a confirmed payment from all three copies.

**Cause.** Recovery takes a damaged last frame for a torn write. The witnesses were to notice the lower sequence, but they save their record once a second and had crashed too. The replica voted.

**Fix.** [The voting rule](../decisions/voting-rule.md). The local witness disagrees with the log, or is gone, so the replica asks both peers and elects no log that is shorter than theirs.

**Test.** `DiskVerification.LostLogEndElectsNoShorterLogAfterAPowerLossOfAllNodes`, `LocalWitnessTest.NoticesALogThatLacksItsLastSync`, and the simulator's fault `lose_log_end` with the planted bug `unverified_replica_votes`.

**Cost.** See [the voting rule](../decisions/voting-rule.md#what-now-waits).
