# Bug 133: an upgrade from `496d624` doubles a shard's disk space

**Found by** an independent tester (a model) of storage.

**Symptom.** A 1 GiB volume had 380 MiB of rows. After the upgrade its tables grew to 751 MiB and stayed so, and puts were refused, also after a restart.

**Cause.** An idle shard counted runs without a sample as garbage, so the family of items compacted the mixed tables. The stamped family still had their files. Its compaction would have written nothing, but reserved the size of its input, which no longer fitted.

**Fix.** Those runs now get a sample ([bug 135](135-version-two-runs-without-samples.md)), so they are not compacted for garbage that they do not have. If the input of the second family does not fit, it reserves only its own live rows.

That estimate can be 0, and the margin for the log was a fraction of the estimate. It is now that fraction of the output so far, if that is more.

**Tests.** `UpgradedStoreSpaceTest.TheSecondFamilyNeedsSpaceOnlyForItsOwnRowsOfAMixedRun` and `CompactionMarginTest.TheMarginGrowsWithAnOutputThatExceedsItsEstimate`.

**Cost.** A compaction that exceeds its estimate on an almost full volume stops earlier.
