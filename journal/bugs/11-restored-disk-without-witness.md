# Bug 11: a restored disk voted while its only witness was down

**Found by** the developers, who had put it outside the fault model; an independent tester (a model) of replication reproduced it.

**Symptom.** Two copies elected a leader without a confirmed write, and the intact copy was overwritten on its return.

**Cause.** Silence of the witnesses counted as proof that the disk was current.

**Fix.** [The voting rule](../decisions/voting-rule.md). The case is now inside the fault model.

**Test.** `DiskVerification.RestoredDiskWaitsForTheOnlyOtherCopy`, `LocalWitnessTest`.

**Cost.** See [the voting rule](../decisions/voting-rule.md#what-now-waits).
