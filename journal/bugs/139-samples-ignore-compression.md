# Bug 139: garbage that compresses worse than the live rows is underestimated (open)

**Found by** an independent tester (a model) of the fixes of bugs 133 to 137.

**Symptom.** A shard had 300 MiB of incompressible values, and 400 MiB that compress to a fifth. The former were deleted. With 220 MiB free, the idle replica kept about 500 MiB for 83 MiB of live rows, and stayed below its disk reserve. A replica with more free space freed them. The tester saw it after an upgrade from `496d624`, but it repeats without one, and with plain items only.

The tester also saw [bug 133](133-upgrade-doubles-disk-space.md) remain for such data. After that upgrade, deleting 30% of the items grew the tables from 565 to 775 MiB. The items were compacted, but the mixed tables stayed: the stamped rows needed 60 MiB, and their estimate of about 375 MiB did not fit with its margin.

**Cause.** `RunSampler` draws rows by their uncompressed bytes, and `summarize_garbage` applies the sample's fractions to the compressed size of the run. The estimate of the output is then too high, and a compaction whose estimate does not fit never starts. The same error can keep the garbage below the level that makes a compaction due.

**Not fixed.** These were considered, and none was implemented:

- Drawing by compressed bytes removes the cause. But rows are compressed together, after the sampler has seen them, so a row has no compressed size of its own. The samples in existing manifests would also have to be recognized and drawn again.
- Attempting a compaction whose estimate does not fit takes the free space below the level that refuses all writes whenever the estimate was right, as in [bug 138](138-failed-compactions-repeat.md). It does not help if no compaction is due.
- A merge that only counts its output gives the exact size without using space. It is a new background job that reads whole stores, and there was no time to test one.

**Test.** `GarbageCollectionTest.ExpectedFailureIfDeletedRowsCompressWorseThanLiveRows` asserts that the failure occurs.
