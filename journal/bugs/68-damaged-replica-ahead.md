# Bug 68: a damaged replica that is ahead of the intact copy stops the shard

**Found by** the developer of the fix of [bug 16](16-small-damage-stops-shard.md), as its remainder.

**Symptom.** One copy missed a deposit, one was being rebuilt, and the third found a damaged table. The shard had no leader again, although an intact store and an intact log together held all its data.

**Cause.** A replica that loses its store discards its epochs, and keeps only the end of its log as its bound. It must refuse its vote to a shorter log, because those epochs may be confirmed.

**Fix.** The log keeps the discarded epochs readable. A candidate that has had no vote for 2 s asks its peers for the epochs after its own, and takes them if they continue its log and give it a greater end. It never takes them otherwise, because the
damaged log may still hold a branch that a snapshot had replaced. An unverified replica offers its epochs only if the third copy is the faulty one, since its log could be of another history.

`StorageFault.DamagedReplicaDoesNotFormAMajorityWhileTheOthersOfItsNodeDo` expected the shard to wait in this case. It now removes those epochs, and checks the same as before.

**Test.** `TailTransferScenario.*`, `FileIdentityTest.TheEpochsOfADamagedStoreStayReadableUntilTheNextAppend`.

**Cost.** None seen. The epochs are not pinned, so the shard still stops if the other shards' writes have recycled their segments first.
