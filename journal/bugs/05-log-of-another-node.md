# Bug 5: a node took another node's log as its own

**Found by** an independent tester (a model) of recovery.

**Symptom.** With another node's or another cluster's `data/log`, a node started, led, and returned a wrong balance.

**Cause.** A segment's header named no owner, and a witness objects only to a lower sequence.

**Fix.** Each segment's header has the owner, and so has the node record. Another node's is refused. A segment without an owner counts only as the predecessor of one that has it, once the upgrade is complete.

**Test.** `FileIdentityTest.FilesOfAnotherNodeOrClusterAreRefusedAndLoseNothing`, `UpgradeTest.FilesFromBeforeTheUpgradeAreDamagedAfterIt`.

**Cost.** Data directory format 4. At the upgrade itself, a foreign log cannot be recognized. The voting rule then keeps another node's log of the same cluster from losing data, but not another cluster's.
