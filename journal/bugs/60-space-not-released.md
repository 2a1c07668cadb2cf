# Bug 60: the log outgrew its retention, and overwritten rows stayed

**Found by** an independent tester (a model) of storage.

**Symptom.** After transactions of 7 MiB, a log with a retention of 64 MiB took 140 MiB. An idle shard kept 200 MiB for 200 values that were overwritten with empty ones.

**Cause.** A recycled segment kept the size of its largest use, while the retention counted its current use. Garbage is found only by a flush, and an idle
shard flushed only a delete or 1 MiB.

**Fix.** A segment is truncated to the segment size before it becomes the spare. Any buffered item makes a flush due as a delete does, if the tables are
large enough to have garbage worth a compaction. Looking up each replaced row would be exact, but a follower's writes read nothing.

**Tests.** `LogSpaceTest.ARecycledSegmentDoesNotKeepTheSizeOfALargeFrame` and `GarbageSpaceTest.AnIdleStoreFreesLargeValuesThatSmallOnesHaveReplaced`.

**Cost.** The last frame of each segment extends its file. A shard with rare writes checkpoints up to once in 15 s, and a busy one at least every five minutes.
