# After most clocks ran ahead, a prune deletes every earlier instant

**Found by** a tester (a model) who tried bug reports of other systems.

**Symptom.** Two of three nodes ran 30 days ahead for seconds. The next prune, with `--keep` of seven days, deleted instants that were seconds old.

**Cause.** The cutoff was the newest restorable clock minus `--keep`. A list of unused tables that was dated in the future also kept all other tables until that date.

**Fix.** `find_cutoff_clock` counts only time that the cluster's clock, the store's and the local one have all passed, and at most a second for each epoch of shard 0. See [the decision](../decisions/archive-age-and-erasure.md). Lists from the future are deleted.

**Test.** `PruneTest.DeletesNoInstantAfterTheClustersClockHasJumped`, `DeletesNoInstantAfterAllClocksHaveJumped`, `ContinuesWhileTheClustersClockWaitsForRealTime`, `AListOfUnusedTablesFromTheFutureDelaysNoDeletion`.

**The remainder: an outage did not count towards `--keep`.** Every value of the following week stayed longer by its length. Now each second that the cluster runs also counts one second of an earlier outage.
So an outage of an hour delays only what is due within an hour of its end. `PruneTest.AnOutageCountsOnceTheClusterHasRunForAsLong` and `InstantsAgeAtMostTwiceAsFastAfterAllClocksHaveJumped` show both bounds. The first was seen to fail without this change.

**Cost.** After a jump of all clocks that nobody corrects, instants age twice as fast, as expiry does.

**No full fix exists.** Take two clusters whose hosts all reboot. One was down for a week. The other was down for a minute, and its time source, which also serves the store, is now a week ahead.
Their clocks, logs and objects are equal, so a prune treats them alike. The second may lose instants at most twice as fast as real time, so the first cannot catch up faster.
Trusting the dates of an S3 store would not be safe, because a bucket in the operator's own data centre has that time source too.
An archiver that outlives an outage could prove it with its monotonic clock. That was not built, because few outages of all nodes spare the archivers on their hosts.
`PruneTest.ExpectedFailureIfAnOutageIsLongerThanTheKeepPeriod` shows what remains.
