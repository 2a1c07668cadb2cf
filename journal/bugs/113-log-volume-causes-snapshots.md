# Bug 113: a small volume for the log caused one snapshot after another

**Found by** an independent tester (a model) of the fix of [bug 96](96-catch-up-leaves-only-garbage.md), which had caused it.

**Symptom.** A follower with its log on 128 MiB and its stores on a large volume was down for 7 s. It fetched snapshots repeatedly, although the leaders' logs had all that it lacked.

**Cause.** The missed epochs were compared with the least free space of any volume. The log reuses its segments, so they never use up its volume. Each snapshot left a backlog that asked for the next.

**Fix.** The early snapshot and the room for a compaction depend only on the volumes with stores. Each epoch must still fit on all volumes.

**Tests.** `CatchUpWithSnapshotSpace.SmallVolumeOfTheLogCausesNoSnapshot` fails without it; `DataVolumesTest.TheVolumeOfTheLogDoesNotLimitTheStores`. **Cost.** None.
