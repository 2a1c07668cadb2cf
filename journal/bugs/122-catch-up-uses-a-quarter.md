# Bug 122: a replica stays behind although what it missed fits

**Found by** an independent tester (a model) of the fixes, from reading, and reproduced on real processes.

**Symptom.** A node with 400 MiB free, below its reserve, had missed 200 MiB. It stopped with 209 MiB free. Two restarts took it to 162 and 119 MiB, and it was still behind.

**Cause.** `CatchUpSpace` kept the working bytes free, or else granted a quarter of the space that it had seen first. A restart forgot that figure.

**Fix.** One rule without state: a missed epoch is accepted if it fits on every volume with data, beside all that the node has yet to write there (accepted epochs, write buffers,
reservations of compactions and snapshots) and half of the level that refuses all writes. The epoch's own size counts, so a large one cannot overdraw the space.
The working bytes need not stay free: compactions wait for space, and the log [stops growing](124-reads-fill-disk.md).
Below the reserve, garbage is compacted by the rule of an idle store, so that a catch-up of overwrites does not take the space of the compaction that would free it.

The same run now catches up in 4 s and keeps 169 MiB. With 600 MiB missed, the node stops at 38 MiB, and has the same after each of two restarts.

**Tests.** `CatchUpSpaceScenario.BacklogMayUseMostOfTheFreeSpace` and `.EpochThatDoesNotFitWaits` replace `.BacklogStopsAfterAQuarterOfTheFreeSpace`, which asserted the bug.
`DiskSpaceTest.MissedEpochsLeaveThePendingBytesAndAMargin`, `GarbageSpaceTest.BelowTheDiskReserveABusyStoreFreesGarbageLikeAnIdleOne`.

**Cost.** A follower does not know how much it has missed. If that did not fit, it ended below the level that refuses deletes too, which [bug 96](96-catch-up-leaves-only-garbage.md) corrects.
