# Bug 69: a cut-off site serves no local read after a replica was short of disk space

**Found by** an independent tester (a model) of reads.

**Symptom.** One replica refused writes for disk space for longer than `max_staleness`. Another site was then cut off, and its local read failed although its copy was complete. No answer was wrong.

**Cause.** From the code: `IdleSchedule::advance_schedule` logs no clock while `lacks_disk_space`, but `AgeTracker::advance_bounds` puts the probe's clock into every bound. So the copy waits for a clock that is not logged.

**Open. Left to try:** log the clock from the disk reserve at a low rate, or keep the probe's clock out of the bound of a read that touches only that shard.

**Test.** `tests/reproductions/cut_off_site_with_low_disk_serves_no_reads.py`, expected to fail.
