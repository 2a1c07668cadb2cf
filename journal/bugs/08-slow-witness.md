# Bug 8: a slow witness was ignored

**Found by** an independent tester (a model) of replication.

**Symptom.** A restored disk voted, although the node that knew better was reachable and answered after 2 s.

**Cause.** A start went on without one site after 1 s, and compared no later answer.

**Fix.** [The voting rule](../decisions/voting-rule.md). The replica waits for both peers without a timeout. A witness also compares histories whenever it first meets a process, however late.

**Test.** `DiskVerification.RestoredDiskWaitsForASlowCopy`.

**Cost.** See [the voting rule](../decisions/voting-rule.md#what-now-waits).
