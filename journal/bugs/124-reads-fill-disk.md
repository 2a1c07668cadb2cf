# Bug 124: strict reads fill a volume that is short of space

**Found by** an independent tester (a model) of recovery.

**Symptom.** A node installed snapshots, and was healthy with 143 MiB free and a short log. After 53 s of strict reads it exited with ENOSPC, and did not start again.

**Cause.** Each read seals an epoch, which takes a frame of 4 KiB. The log recycled segments only at `log_retention`. The reserve covers that growth, but a snapshot or another program may use the reserve.

**Fix.** With less than 512 MiB free, or the reserve if that is less, the log extends no file by more than 1 MiB. It starts the next segment instead, asks for the checkpoints that the oldest one needs,
and reuses that. Epochs that a shard cannot apply are copied to the end of the log. So the log keeps about its size.
Dropping all checkpointed segments was rejected: the freed space would admit writes, which make the log grow again, and followers would need snapshots sooner.

**A second form,** from the same tester: during a slow rebuild, a leader kept up to four times `log_retention` for the follower, whatever its free space, and exited too.
It now keeps nothing for a follower below twice the level that refuses all writes. That follower's snapshot then starts again.

**Tests.** `LogTest.ReusesItsSegmentsInsteadOfGrowingOnANearlyFullVolume` and `.KeepsEpochsForAFollowerOnlyWhileTheVolumeHasRoom`. In the first run, 77,000 reads now take 3 MiB.

**Cost.** One `statvfs` per MiB of a growing log. On such a volume, checkpoints are more frequent, and a follower that is behind needs a snapshot sooner.
