# Bug 2: a confirmation rested on a sync that no witness had heard of

**Found by** an independent tester (a model) of recovery.

**Symptom.** A follower's gateway confirmed a write while its outbound links were down. After damage to that follower's last frame, the write was lost, although no witness had crashed.

**Cause.** A gateway counts its own node's publication through the loopback, so no frame has to leave the node. Saving the witnesses' records more often cannot help.

**Fix.** [The voting rule](../decisions/voting-rule.md), which does not rely on witnesses. Making each confirmation wait for a witness was rejected: it adds a round trip to every follower-side confirmation, and the witness would have to sync too.

**Test.** `DiskVerification.FollowerThatConfirmedOnItsOwnSyncWaitsForTheLeader`.

**Cost.** See [the voting rule](../decisions/voting-rule.md#what-now-waits).
