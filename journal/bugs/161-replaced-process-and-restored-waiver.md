# Bugs 161 and 162: a replaced process, and a waiver in a backup

**Found by** an independent tester (a model) of release 0.2.0.

**161.** A frozen process resumed after its node had been replaced. The first peer to answer had been down at its start, so the process took a higher start count instead of staying fenced. It formed a majority with a copy that had missed a deposit.

**162.** A disk was restored from a backup that was taken during a waiver. Its node record still named the waived site, which therefore took it for a second history and stayed out. That site had the only copy of a
deposit, and its log advised emptying its disk.

**First fixes.** A running process stayed fenced whenever a witness had progress of a later start, and an objection cleared the disk's waivers. Both reproductions passed.

**Fix.** [Votes belong to incarnations](../decisions/votes-belong-to-incarnations.md). The replaced process is no longer in the membership, and a waiver leaves nothing on the disk. Messages now advise moving a directory aside, never emptying it.

**Tests.** `EarlierMachine.FormsNoQuorumWithACopyThatMissedADeposit`, `DiskVerification.BackupFromTheTimeOfAWaiverDoesNotExcludeTheWaivedSite`.
