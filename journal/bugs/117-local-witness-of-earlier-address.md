# Bug 117: an outdated local witness vouched for a restored disk

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** With three sites, a node's `peer_address` was changed, and a deposit was confirmed on it and one other copy. The operator then went back to the old address and a backup, while that copy was down. The deposit was lost.

**Cause.** The local witness is named by the address, so the old one still matched the backup. The same holds for a node that returns to a machine that it has left. The third site had seen the later start, but
since [bug 12](12-site-missed-restore.md) one objection made no disk stale, on the assumption that the replicas are then unverified.

**Fix.** One objection changes the continuity id. The node record has that before the start is announced, because the witness forgets its objection then. The replicas need both peers, as after a reboot.
A site that the disk has waived may have another history, and would stop the shards that have continued without it. So its objection only makes the start wait for the other sites.

An independent tester (a model) of the first version lost the deposit in two more ways. That version kept the objection in shared memory, which a further move of the disk left behind. And it ignored a waived site's objection, but counted its answer.
A further tester found that the second version also waited if the disk was already known to be old (`DiskVerification.BackupThatHasWaivedASiteStartsWhileAnotherIsDown`).

A start that creates a local witness also removes any other one of its log, so a change of address needs no objection. Naming it without the address was rejected: two clusters with one id on one machine would void each other's proof at every start.

**What remains** is known issue 117. A node that has acknowledged anything in between had to be verified by both peers, so both have seen that start, unless one was waived as lost. With one node per site, at least one of them answers the next start.
With several, any node of a site answers for it, so the fix relies on one of those having run at some time during that start. If none has, the running nodes see exactly what they see after a restart of a process while a site is down, which must proceed
([bug 39](39-restart-waits-for-witness.md)): the earlier machine has not changed, and nobody in reach knows of the other one. `EarlierMachine.ExpectedFailureIfOnlyAWaivedSiteAnswersItsStart` shows it.

That tester also lost the deposit when the waived site objected, and a node that had missed the start answered for the other site. Waiting for every node would narrow that, and is not built.
Honoring the objection would close it, but the shards that have continued without a late site would then stop whenever it returns during their restart.

**Tests.** `DiskVerification.OneObjectionOutweighsTheLocalWitnessOfAnEarlierMachine` loses the write without the fix. `EarlierMachine.WaitsForAnotherSiteIfOneThatItsDiskHasWaivedObjects` and `LocalWitnessTest.DoesNotProveABackupAfterAStartUnderAnotherName`.

**Cost.** A restart counts as a reboot beside a late site that was not waived, and after a copy of the node has started on its machine, which looks like a change of address.

**Closed in 0.3.0** by [votes that belong to incarnations](../decisions/votes-belong-to-incarnations.md), which replace the objections and the tests above. The earlier machine has an incarnation that the shard has removed.
