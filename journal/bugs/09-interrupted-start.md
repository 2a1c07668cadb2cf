# Bug 9: an interrupted start hid an older log

**Found by** an independent tester (a model) of recovery.

**Symptom.** After one start that crashed between saving and announcing its count, the witnesses accepted any older log.

**Cause.** Progress is compared as (start count, sequence), and the two come from different files.

**Fix.** [The voting rule](../decisions/voting-rule.md): the older log makes the replicas unverified, and they stay so across restarts. The node record also keeps the log's sequence at each start, so a log that is shorter than at the last start is stale without any witness.

**Test.** `DiskVerification.RestartOfAProcessDoesNotEndTheWaitOfARestoredDisk`, `DiskVerification.OlderLogIsStaleAfterAnInterruptedStart`.

**Cost.** Node record version 2.
