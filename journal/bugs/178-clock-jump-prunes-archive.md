# After most clocks ran ahead, a prune deletes every earlier instant

**Found by** a tester (a model) who tried bug reports of other systems.

**Symptom.** Two of three nodes ran 30 days ahead for seconds. The next prune, with `--keep` of seven days, deleted instants that were seconds old.

**Cause.** The cutoff was the newest restorable clock minus `--keep`. A list of unused tables that was dated in the future also kept all other tables until that date.

**Fix.** `find_cutoff_clock` counts only time that the cluster's clock, the store's and the local one have all passed, and at most a second for each epoch of shard 0. See [the decision](../decisions/archive-age-and-erasure.md). Lists from the future are deleted.

**Test.** `PruneTest.DeletesNoInstantAfterTheClustersClockHasJumped`, `DeletesNoInstantAfterAllClocksHaveJumped`, `ContinuesWhileTheClustersClockWaitsForRealTime`, `AListOfUnusedTablesFromTheFutureDelaysNoDeletion`.

**Cost.** An outage of the cluster does not count towards `--keep`.

That deletes nothing early, but keeps erased values in the archive longer. Only a clock could tell an outage from a jump of all clocks. `PruneTest.ExpectedFailureIfAnOutageIsLongerThanTheKeepPeriod` shows it.
