# Bug 160: after two successive restores, an intact node stays out

**Found by** a developer (a model), while tracing simulator seed 6064266 ([../decisions/loosened-checks.md](../decisions/loosened-checks.md#the-simulators-second-restore)).

**Symptom.** On three sites, Virginia is restored while Oregon is down. Oregon returns without a link to Frankfurt. Virginia recovers from both, and confirms a deposit. Oregon is then restored from a backup that
precedes its outage. When the link returns, Frankfurt "stays out of the cluster", Oregon waits for it, and nothing is confirmed. Real processes showed that in 2 of 2 runs. With all links up for 3 s between the
restores, the cluster recovered.

**Cause.** Only Frankfurt objects to Virginia's start, so Virginia keeps its history, and Frankfurt marks it as rolled back. `clear_settled_marks` needs links to all nodes, so the mark outlasts Virginia's recovery.
Oregon's rollback is then a second one, which Frankfurt cannot tell from a restore of both sites at once ([bug 12](12-site-missed-restore.md)).

**Not fixed.** The fault model excludes restored disks at two sites, but does not say how long the first one counts. A fix has to tell the witness that the restored node has recovered with it, which only the
replicas know. Clearing the mark as soon as that node is connected would let a site that missed a restore meet the others one by one, and never notice.

**Workaround.** Run `waive-site` for the site that stays out on the node that waits, and then replace the disk of the one that stays out. Both runs then had every deposit. To prevent it, restore a disk only if `status`
has been healthy since the last restore, or use an empty disk.

**Test.** `SuccessiveRestores.ExpectedFailureIfALinkIsDownFromTheFirstToTheSecond` asserts the failure, and `.RecoverIfAllLinksWereUpBetweenThem` is its control. The random simulation may still inject this sequence.

**Closed in 0.3.0** by [votes that belong to incarnations](../decisions/votes-belong-to-incarnations.md). No node keeps marks about another, and a replica clears its own loss when its shard admits it.
