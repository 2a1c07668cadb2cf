# Bug 69: a cut-off site serves no local read after a replica was short of disk space

**Found by** an independent tester (a model) of reads.

**Symptom.** One replica refused writes for disk space for longer than `max_staleness`. Another site was then cut off, and its local read failed although its copy was complete. No answer was wrong.

**Cause.** From the code: `IdleSchedule::advance_schedule` logs no clock while `lacks_disk_space`, but `AgeTracker::advance_bounds` puts the probe's clock into every bound. So the copy waits for a clock that is not logged.

**Fix.** A bound now has two clocks. A read of one shard needs only the clock that was logged at the proof. A read of several still waits for the probe's.

**Several shards.** Such a read needs one clock that all of them have logged, and a cut-off copy cannot prove that an idle shard has no write below a clock that
it has not logged. Leaders had stopped logging it only because those epochs made the log grow into the space of deletes. Since [bug 124](124-reads-fill-disk.md) the log
reuses its segments, so leaders log their clocks while a disk is low or exhausted. A lower rate was rejected: it shortens `max_staleness`, and still fills the volume in hours.

**What remains.** With less than 16 MiB free (less on a small volume), the clock still stops, because reuse needs a few MiB and a failed write ends the node.
Tideline's own writes stop at four times that level or more, so it takes another program that fills the volume.

**Tests.** `Staleness.IsolatedSiteServesSeveralShardsThatAreShortOfDiskSpace` and `.IsolatedSiteServesAShardThatHasLoggedNoClockForLackOfDiskSpace`.
The second, and `LocalReads.FullDiskGetsClockEpochsOnlyWhileItsShardIsRead`, now use the level at which the clock stops, with the same assertions.

**Cost.** The token of a local read of one idle shard can be older than before. It still covers all that the read saw.
