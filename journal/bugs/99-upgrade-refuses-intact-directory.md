# Bug 99: the upgrade refused an intact directory

**Found by** an independent tester (a model) of recovery, from another's lead.

**Symptom.** A node of `2334fa5` was killed right after it had logged a frame that replaced unconfirmed epochs, and was restarted. At the upgrade, it refused to start, because a shard without a checkpoint seemed to be on an unmounted volume.

**Cause.** The check of [bug 15](15-unmounted-volume.md) takes a segment header that is ahead of the log as a sign of a checkpoint. The header of a start leaves out the previous segment's last frame, which the check had already read.

**Fix.** The check skips that frame, as recovery does, and reads its copy in the new segment.

**Test.** `UpgradeTest.ATruncationBeforeARestartIsNoSignOfACheckpoint` fails without it. **Cost.** None.
