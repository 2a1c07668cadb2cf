# 227b: The first epoch of a rebuild makes a copy forget its intact log

**Found by** an independent tester (a model), with random faults.

**Symptom.** A copy with a damaged store began to rebuild it, and its source failed. The third copy lacked one write, so the first refused to elect it, but could no
longer send that write. The shard had no leader until the source returned.

**Cause.** The log's index dropped the discarded epochs at the first append.

**Fix.** They stay until the log reaches their end, also across restarts and a second damage. Only `Log::start_tail_read` returns them, so neither a leader nor an archiver
can take them for current epochs. They are also dropped when a new incarnation is admitted: an admission follows everything that the node has acknowledged, so epochs
that end after it are of another history, and the admission would make the replica offer them.

**Tests.** `InterruptedRebuild.DamagedCopyStillPassesOnItsFormerLog`, `FileIdentityTest.TheEpochsOfADamagedStoreStayReadableDuringItsRebuild`.
`TheEpochsOfADamagedStoreStayReadableUntilTheNextAppend` has the same assertions under a new name, through the new call.

**Cost.** 16 bytes of index for each such epoch during the rebuild. The other copy must still be within the damaged one's `log_retention`.
