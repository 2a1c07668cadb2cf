# Bug 13: a follower with a truncated segment counted as a copy

**Found by** the developers; an independent tester (a model) of storage reproduced it.

**Symptom.** After its open segment was truncated, a follower helped to confirm 50 writes that its next start could not read.

**Cause.** A write extends the file again, and its sync succeeds. Only removal was checked.

**Fix.** The writer checks the size before each write, and every 200 ms reads the headers of the first and of the previous frame from the disk before a sync counts. Reading back at every sync would double its time. Other damage in place is like a flipped bit: the scrub or a start finds it, and the voting rule covers the loss.

**Test.** `FileIdentityTest.NoSyncCountsAfterTheOpenSegmentWasTruncated`, `.AnOpenSegmentThatWasOverwrittenStopsTheNode`.

**Cost.** One `statx` per sync, and ten page reads a second.
