# Bug 96: a catch-up of overwrites filled the volume with garbage

**Found by** an independent tester (a model) of the fix of [bug 122](122-catch-up-uses-a-quarter.md), which had made it worse.

**Symptom.** A node with 200 MiB of rows on 1 GiB missed 1,500 MiB of overwrites. It ended with 730 MiB of tables, and neither a compaction nor a snapshot fitted. All writes were refused, deletes too, also after a restart.

**Cause.** Missed epochs could take all space but a small margin. A store learns of its garbage only from a compaction, so the catch-up outran it. A waiting replica also kept the inputs of its compactions, through the
unsealed pin of a stalled shard.

**Fix.**
- Once a catch-up has written half as much as is still free, the follower asks for a snapshot.
- If that does not fit, it goes on only while the largest store could be compacted. It then waits, and asks again ([bug 91](91-waiting-follower-gets-no-snapshot.md)).
- An unsealed pin gives up replaced tables on a low disk, as a sealed one does.

An independent tester (a model) of this fix stopped a shard twice, with the third copy down. The follower kept room for a compaction, or asked for a snapshot beyond the leader's last durable epoch,
which needed the follower itself. Both rules now yield while the shard has confirmed nothing for a second. `CatchUpSpaceScenario.BacklogUsesTheRoomOfACompactionIfTheShardHasNoOtherFollower` and
`CatchUpWithSnapshotSpace.RequestAtTheLastDurableEpochDoesNotStopTheShard` test that. That caused [bug 116](116-catch-up-outruns-compaction.md).

| Rejected | Why |
|---|---|
| The early snapshot alone | Built first. The leader's own tables had 1,100 MiB of garbage, so the snapshot did not fit either. |
| Always keeping room for a compaction | A node whose one large store fills over half of its volume could not take a single missed epoch. |
| Reserving the estimate of a due compaction | Runs without a sample count as live, so none was due in time. |

**Tests.** `CatchUpWithSnapshotSpace.FollowerGetsASnapshotBeforeTheMissedEpochsHaveUsedItsSpace`, `CatchUpSpaceScenario.LargeBacklogLeavesRoomForACompaction` and
`PinDiskSpaceTest.AnUnsealedPinGivesUpTheTablesThatACompactionHasReplaced` fail without their parts of the fix. The tester's run then caught up with one shard and with three.

**Cost.** A large backlog of new rows waits if it would leave less than the largest store free, although it would fit; deletes are then still admitted, unless the volume was nearly full before. A restart begins the
accounting again. A node that is short of space may get a snapshot where the log would have done.
