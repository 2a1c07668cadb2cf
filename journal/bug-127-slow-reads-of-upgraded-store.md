# Bug 127: a failover is slow on a large upgraded store

**Found by** an independent tester (a model) of the fixes, from reading, and reproduced on real processes.

**Symptom.** A shard had 1.5 GiB in tables of `2334fa5`. Its leader was killed 15 s after the upgrade. 40 transactions then took 5.3 s, and 2.2 s in a second run, against 0.8 s with that release.

**Cause.** Since [bug 67](bug-67-large-table-of-earlier-release.md), the first use of such a table reads all of it. A follower uses few tables until it leads, and the scrubber takes hours.

**Fix.** One thread verifies those tables after each start and after a snapshot, and then loads their filters. A read still verifies a table that it needs earlier. The same failover took 0.7 s.

**Test.** `FileIdentityTest.ALargeTableOfAnEarlierVersionIsVerifiedBeforeAReadNeedsIt`.

**Cost.** Each start reads those tables once, at the speed of one thread, until compactions have replaced them.

**What remains** is known issue 127: a node that leads before that pass has ended is slow. Right after the upgrade above, the first transactions took 9.8 s instead of 0.4.
Remembering a verification across starts would bring bug 67 back, because a file can be replaced while the node is down, and only its whole content identifies it.
Left to try: rewrite those tables in the background, which would limit this to the hours after the upgrade.
