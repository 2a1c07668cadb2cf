# Bug 69: a cut-off site serves no local read after a replica was short of disk space

**Found by** an independent tester (a model) of reads.

**Symptom.** One replica refused writes for disk space for longer than `max_staleness`. Another site was then cut off, and its local read failed although its copy was complete. No answer was wrong.

**Cause.** From the code: `IdleSchedule::advance_schedule` logs no clock while `lacks_disk_space`, but `AgeTracker::advance_bounds` puts the probe's clock into every bound. So the copy waits for a clock that is not logged.

**Fix.** A bound now has two clocks. A read of one shard needs only the clock that was logged at the proof. A read of several still waits for the probe's.

**What remains.** A read of several shards needs one clock that all of them have logged, and it must cover the other shards' recent writes. A cut-off copy cannot
prove that an idle shard has no write below that clock. Left to try: log the clock at a low rate on a low disk. That was not done, because those epochs would use
up the reserve that deletes need.

**Tests.** `Staleness.IsolatedSiteServesAShardThatHasLoggedNoClockForLackOfDiskSpace`. `tests/reproductions/cut_off_site_with_low_disk_serves_no_reads.py` now
reads several shards, and is expected to fail.

**Cost.** The token of a local read of one idle shard can be older than before. It still covers all that the read saw.
