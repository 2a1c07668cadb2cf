# Bug 65: a shard directory from before a restore erases later commits

**Found by** an independent tester (a model) of disks.

**Symptom.** The whole cluster was restored and confirmed a balance of 6,000. One node then got one shard directory from before that restore. It took the shard, a strict read returned 1,050, and `status` was healthy.

**Cause.** A restore keeps the incarnation, so the manifest's owner matches. The local witness proves only the log, and nothing ties the store to the log: `EpochLog` raises the term to the checkpoint's, so the discarded history wins the election.

**Fix.** Each start draws an id, which its log segments and manifests name. A manifest without the id of the log's last segment is damaged, and its replica is rebuilt. The manifests get the new id
before the log does, and keep the previous one beside it until their next checkpoint, so a start may stop anywhere. A term above the log's would have been a simpler sign, but misses equal terms.

The first version rewrote the manifests before it looked at the log's owner. A start that was then refused for another node's log cost all stores; `FilesOfAnotherNodeOrClusterAreRefusedAndLoseNothing` caught that.

**Test.** `FileIdentityTest.AStoreOfADiscardedHistoryIsDamaged`, `.AStoreStaysValidIfStartsEndBeforeTheLogNamesThem`.

**Cost.** A start reads the last segment twice. A store from an earlier start of the same history is rebuilt too, where the log could have continued it.
