# Bug 116: with a site down, a catch-up of overwrites still filled the volume with garbage

**Found by** an independent tester (a model) of recovery.

**Symptom.** As in [bug 96](96-catch-up-leaves-only-garbage.md), but with the third copy down for 20 s. With all nodes back, writes and deletes stayed refused.

**Cause.** A catch-up that its shard waits for kept no room for a compaction, and was many times faster than one. The reservation of the snapshot that it had just abandoned also kept the due compaction from starting.

**Fix.** Each step was tried on top of the last, in the tester's run on a volume of 1 GiB:

| Change | Runs that recovered |
|---|---|
| A catch-up that is running out of space waits while there is no room and a compaction runs | 1 of 6 |
| A follower discards its partial snapshot at any epoch, and not only at the end of its catch-up | 2 of 2 with a budget of 256 MiB, 0 of 2 with 2 GiB, whose write buffers hid the garbage |
| It also waits for checkpoints, and a compaction for garbage starts if only its estimate fits, without the allowance for its error | 4 of 4 with 2 GiB |

**Tests.** `CatchUpSpaceScenario.BacklogWaitsForARunningCompactionEvenIfTheShardHasNoOtherFollower`, the scenario of [bug 114](114-abandoned-snapshot-keeps-space.md) and `CompactionSpaceTest.ACompactionOfGarbageRunsIfOnlyItsEstimateFits`
fail without their parts. `CompactionSpaceTest.TheNodeReportsUnfinishedCheckpointsAndCompactions` tests the signal.

**Cost.** If its only other follower is short of space and far behind, a shard confirms nothing during that node's compactions. A compaction may write in vain once.
The rule is no proof: a volume with less free space than its largest replica cannot be compacted, whatever waits.
