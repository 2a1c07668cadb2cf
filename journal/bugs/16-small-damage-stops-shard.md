# Bug 16: small damage on two nodes stopped a shard for good

**Found by** the developers' fault runs; an independent tester (a model) of storage reproduced both forms.

**Symptom.** A damaged table that was found during another copy's rebuild, or beside another node's damaged log, left two replicas recovering and no leader.

**Cause.** Any loss made a replica recover, although its log still proved its vote and its last epoch.

**Fix.** A replica that loses its store, or segments before the last, keeps the end of its log as its bound, and votes. It cannot be elected before it has reached that bound. Segment headers now have the last term for this.

**What remains:** if the damaged replica's log ends after the intact one's, and the third is recovering, nobody can tell whether those epochs were confirmed, and the shard waits for good. The damaged replica did hold them when it found the damage. Keeping them, and sending them to the intact copy, is left to try ([bug 68](68-damaged-replica-ahead.md)).

**Test.** `DiskVerification.ReplicaWithoutItsStoreElectsTheLastIntactCopy`. `DamageTest` expects the kept end instead of the mark of a recovery, and the storage simulation checks it against its model.

**Cost.** None.
