# 390: The memory of the log's index caused gaps in the archive

**Found by** a developer (a model), who paused the archivers for 80 s under `payments`. The archive had a gap, although each node had written a fifth of its `log_retention` of 2 GiB.

**Cause.** The log's index has 16 bytes for each epoch, and 2% of the storage's memory. Beyond that, segments were recycled early. With 64 shards, a budget of 512 MiB kept about 64 MiB of log.
Copies that lag get catch-up files instead, but an archiver got them only while it was reading.

**Fix.** The epochs after each archive's last reported one also move to catch-up files, which need no index, while those and the segments stay within `log_retention` and the spare disk space.
A purge waits for an absent archiver whose epochs are in such files, as it does for segments, and removes them after that hour. A sparse index was the alternative, but every read and the recovery use the locations.

**Tests.** `SmallEpochTest.*`, whose first four fail without the archives' positions. On real nodes with 512 MiB, with the archivers paused for 60 s of 20,000 payments a second and the audit, the archive had a gap of 95 s before, and has none now.
The files were gone 45 s after the archivers had resumed.

**The first fix was incomplete,** as a tester (a model) showed with a rolling restart: a node read its list of archives only at the first tick of its timer, and had removed the files by then. It now reads it before it opens the log.
`SmallEpochTest.RestartKeepsTheFiles` fails without that.

**Cost.** A node whose index is full copies each epoch once more while its archivers are absent. After a restart it does not know their positions, and copies all epochs until one reports.

**Not covered.** Before `finalize-upgrade` that list is not stored, so a restart of all copies during the archivers' absence still removes the files (`SmallEpochTest.ExpectedFailureIfANodeRestartsBeforeTheUpgradeIsFinalized`). Files for a copy that is absent count against the same limit, so a long outage of a node can leave no room for an absent archiver.
