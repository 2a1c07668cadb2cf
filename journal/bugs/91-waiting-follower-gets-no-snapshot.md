# Bug 91: a follower that waited for space never got the snapshot that would fit

**Found by** an independent tester (a model) of recovery.

**Symptom.** A node returned with too little space for what it had missed. The operator deleted every row, but the node stayed behind, and its low disk refused all new data until it was restarted.

**Cause.** A leader offered a snapshot only when a read of its log failed, and it does not read for a congested follower.

**Fix.** After 5 s without space for the next missed epoch, the follower asks for a snapshot. The transfer waits if that does not fit either, and the request ends when the epoch fits.

An independent tester (a model) of this fix showed that it did nothing on real processes. Missed epochs stop at half of the log's margin, and a transfer demanded all of it; the simulated store knew nothing of that.
A transfer now leaves as much of the margin as its own size, and at least a quarter (`SnapshotSpaceTest.ASmallTransferFitsWhereMissedEpochsHaveStopped`). So up to a quarter of the margin fits after the log has taken the rest.
[Bug 96](96-catch-up-leaves-only-garbage.md) keeps room for larger ones.

**Test.** `CatchUpWithSnapshotSpace.FollowerThatWaitsForSpaceGetsASnapshot` fails without the fix. The simulated stores of `CatchUpSpaceScenario` now lack space for a snapshot too, so its
unchanged assertions cover the return to the log.

**Cost.** One byte in each status of a follower, and a checkpoint at the leader for each such wait.
