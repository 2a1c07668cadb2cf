# Bug 136: deletes free nothing if a replica of `496d624` exceeds the free space

**Found by** an independent tester (a model) of storage.

**Symptom.** All rows of an upgraded shard on a 1 GiB volume were deleted. It kept 546 MiB, and puts stayed refused, also when it was idle and after a restart.

**Cause.** Without a sample, a compaction reserved the size of its input, which never fitted. The rewrite had no space either.

**Fix.** The samples of [bug 135](135-version-two-runs-without-samples.md) give that compaction an estimate of its output.

**Tests.** `UpgradedStoreSpaceTest.ABusyStoreFreesAMixedRunThatExceedsTheFreeSpace`, `.RowsThatAreDeletedBeforeTheSamplingCountAsGarbage` and `.TheDeletedRowsOfBothFamiliesCountAsGarbageOfAMixedRun`.

**Cost.** That of bug 135.
