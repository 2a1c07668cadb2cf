# Bug 4: a node served another shard's directory

**Found by** an independent tester (a model) of storage, and one of the operator's tools.

**Symptom.** With two shard directories swapped, a strict read found no account, and the next credit destroyed the balance on all copies.

**Cause.** A manifest named neither its shard nor its node.

**Fix.** A manifest file ends with its owner (cluster, node, topology, incarnation of the directory) and its role. Another node's or shard's is refused, because rebuilding would destroy a file that is needed elsewhere. One of an earlier incarnation counts as damaged. At the upgrade, manifests have no owner yet, so the first key of their items must belong to the shard.

**Test.** `FileIdentityTest.SwappedShardDirectoriesAreRefusedAndLoseNothing`, `UpgradeTest.SwappedShardDirectoriesGetNoIdentity`, `UpgradeTest.SurvivesAStopAtEverySync`.

**Cost.** Data directory format 4. At the upgrade itself, a store of the right shard from another cluster cannot be recognized.
