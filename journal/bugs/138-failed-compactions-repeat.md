# Bug 138: an idle shard repeats two compactions that do not fit

**Found by** an independent tester (a model) of the fixes of bugs 133 to 137.

**Symptom.** After an upgrade from `496d624`, an idle shard with 250 MiB of live rows and 250 MiB free wrote and discarded 200 MiB twice, about every 2.5 minutes. Each attempt took the free space below the level that refuses all writes.

**Cause.** A family had one `OutputBound`, but two windows were due with an estimate that was too low: all runs, and the mixed runs that the other family had compacted. The failure of each overwrote the bound of the other.

**Fix.** `OutputBounds` keeps a bound for each window, and a compaction reserves the largest that applies to its input.

**Test.** `UpgradedStoreSpaceTest.EachWindowWhoseOutputDoesNotFitIsAttemptedOnce`.

**Cost.** None. The bounds are in memory, so each window is attempted once more after a restart.
