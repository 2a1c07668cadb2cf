# Bug 139: garbage that compresses worse than the live rows is underestimated

**Found by** an independent tester (a model) of the fixes of bugs 133 to 137.

**Symptom.** A shard had 300 MiB of incompressible values, and 400 MiB that compress to a fifth. The former were deleted. With 220 MiB free, the idle replica kept about 500 MiB for 83 MiB of live rows, and stayed below its disk reserve. A replica with more free space freed them. The tester saw it after an upgrade from `496d624`, but it repeats without one, and with plain items only.

The tester also saw [bug 133](133-upgrade-doubles-disk-space.md) remain for such data. After that upgrade, deleting 30% of the items grew the tables from 565 to 775 MiB. The items were compacted, but the mixed tables stayed: the stamped rows needed 60 MiB, and their estimate of about 375 MiB did not fit with its margin.

**Cause.** `RunSampler` draws rows by their uncompressed bytes, and `summarize_garbage` applies the sample's fractions to the compressed size of the run. The estimate of the output is then too high, and a compaction whose estimate does not fit never starts. The same error can keep the garbage below the level that makes a compaction due.

**Options.** For 0.2.0, these were considered, and none was implemented:

- Drawing by compressed bytes removes the cause. But rows are compressed together, after the sampler has seen them, so a row has no compressed size of its own. The samples in existing manifests would also have to be recognized and drawn again.
- Attempting a compaction whose estimate does not fit takes the free space below the level that refuses all writes whenever the estimate was right, as in [bug 138](138-failed-compactions-repeat.md). It does not help if no compaction is due.
- A merge that only counts its output gives the exact size without using space. It is a new background job that reads whole stores, and there was no time to test one.

**Fix.** [The migration](../decisions/migration.md) removed the mixed tables. For the rest, a **purge** merges a family without output, marks the dead rows of each open table, and rewrites one table at a time.
It needs no estimate of the garbage, and only the space of one table, which now has at most 64 MiB. A family that has changed is purged below the disk reserve and once a week, whatever its samples say.

- A table is rewritten if its dead rows, uncompressed, have a thirty-second of its size on the disk. Comparing them with the uncompressed live rows would repeat the bug.
- If a table's estimate does not fit, the rewrite is still tried, but leaves the space below which deletes are refused. A purge that lacked space is repeated only with more of it, or after a change.
- A tombstone is dead only if the pass saw no older row of its key, so a second pass follows. Without that rule, 11 of 24 seeds of the storage simulator fail.
- Purges have a thread of their own, and yield to a due merge. On the compaction threads, the weekly purges of all stores would delay the merges until writes wait.

The purge was meant to replace the merge of all runs. That merge stays for the case that its whole input fits, because it is faster and leaves one run. With 2 million integer rows and five newer runs of a quarter of them each,
unpaced and on a busy machine, a purge took 2.2, 2.4 and 3.5 s, and a merge 1.3, 1.4 and 2.5 s. With 10,000 rows they took 21 to 32 ms and 7 to 11 ms.
The choice is now in `CompactionPlanner` and `PurgeSchedule`, which have no clock and no I/O.

**Tests.** `PurgeTest.*` and `CompactionPlannerTest.*` are new, and the storage simulator now declares its disks low at random: 400 seeds purged 20,456 tables.

| Old | New |
|---|---|
| `GarbageCollectionTest.ExpectedFailureIfDeletedRowsCompressWorseThanLiveRows` | `.ALowDiskFreesDeletedRowsThatCompressWorseThanLiveRows` |
| `GarbageCollectionTest.ACompactionThatCouldFillTheDiskWaits` | `.APurgeReplacesAMergeThatCouldFillTheDisk`, which also asserts that nothing is written |
| `CompactionSpaceTest.ACompactionOfGarbageRunsIfOnlyItsEstimateFits` | `.GarbageIsFreedIfOnlyTheLiveRowsFit` |
| `UpgradedStoreSpaceTest.EachWindowWhoseOutputDoesNotFitIsAttemptedOnce` | `CompactionPlannerTest.EachWindowWhoseOutputDoesNotFitIsAttemptedOnce` |
