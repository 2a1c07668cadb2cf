# Bug 10: two starts had disjoint witnesses

**Found by** an independent tester (a model) of histories.

**Symptom.** With two nodes per site, a disk restored from a stopped node voted, a deposit was lost, and a returning node failed an assertion.

**Cause.** One node covered its site in the witness quorum, but each node keeps its own record.

**Fix.** [The voting rule](../decisions/voting-rule.md), which asks the shard's own replicas. Requiring every node of a site was rejected, since two nodes down at different sites would then block every start.

**Test.** `DiskVerification.RestoredDiskWaitsForTheOnlyOtherCopy` has no witness at all. The simulator restores backups of any age with one or two nodes per site.

**Cost.** See [the voting rule](../decisions/voting-rule.md#what-now-waits).
