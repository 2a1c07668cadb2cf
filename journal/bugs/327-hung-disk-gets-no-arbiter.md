# 327: A copy whose disk hangs keeps its vote

**Found by** an independent tester (a model), who read the code. A scenario showed it; it was not shown on real processes.

**Symptom.** One node's disk hung, and another machine rebooted much later. Their shared shards confirmed nothing until the disk returned.

**Cause.** Only an unreachable copy lost its vote to an arbiter. A rebooted node needs both other voters, and the hung one could not sync a vote.

**Fix.** A follower whose statuses show unsynced epochs and no sync for five arbiter delays, 10 s, counts as absent. It gets its vote back with its next sync.

**Test.** `HungDisk.CostsACopyItsVoteUntilItSyncsAgain`. Without the fix, its write had an unknown outcome.

**Cost.** Such a shard is exposed to issue 221 meanwhile. A new leader counts the 10 s again. An arbiter whose own disk hangs, and a copy whose worker hangs, are still not replaced.
