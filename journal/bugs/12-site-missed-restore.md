# Bug 12: a site that missed a restore erased later commits

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** Four of five nodes were restored from a backup and served. The fifth returned with its newer disk, took its shards back, and a confirmed 6,000 read as 1,050.

**Cause.** Witnesses were asked only before a start, and only about the starting node. The two histories reused terms and indexes, so log matching accepted the foreign epochs.

**Fix.** By the voting rule, the shards with a copy on the missing node wait for it, or for a waiver. A waiver skips 256 terms. Each node sends its last starts in its hellos, and a witness that finds two sites rolled back, or one that has waived it, exchanges no more frames, and `status` names it. It does not exit: a crash loop would answer other nodes' starts for a moment each time, and make them recover.

The tester's script expects the four nodes to confirm on a shard of the fifth without a waiver. That cannot be allowed. Their disks are the same as after a crash in which the fifth and one other node confirmed more, and only that other node was restored. So the script now ends in its setup. With `waive-site` added, it shows the fault on `2334fa5` and passes now.

**Test.** `TwoHistories.SiteThatMissedARestoreStaysOut`, `TwoHistories.WaivedSiteDoesNotEraseLaterCommits`. `DiskFaultTest.WaivedSiteThatMissedARestoreErasesNoLaterCommit` is the script with
`waive-site`, on real processes. It fails with the server of `2334fa5`: the late site takes its shard back, and both other copies exit on an invariant of the applier.

**Cost.** Up to about 300 bytes in each hello. A witness that has seen less than a second of the discarded history may not have saved it.

**A second form.** An independent tester (a model) of this fix started the late site together with the others. It answered their starts as a witness of the
discarded history, so all four took their intact disks for stale and recovered for ever. A disk is now stale only if two sites object, or one does and another has no
record. With one objection the replicas are merely unverified, which is safe. `TwoHistories.SiteThatReturnsWhileTheOthersRestartMakesNoneOfThemRecover` shows it.

**A third form.** Two independent testers (models) restarted the restored nodes 17 times before the late one returned. Its witness could no longer compare, and with an intact local witness
it ran no survey. It served the discarded balance to local reads, and once became leader. Now every start compares the term ids of [bug 66](66-directory-of-earlier-cluster.md): a replica follows,
publishes and accepts votes only once a peer's history is known to fit its own. That costs a round trip after each restart. `TwoHistories.SiteThatReturnsAfterManyStartsNeitherFollowsNorLeads` shows it.
