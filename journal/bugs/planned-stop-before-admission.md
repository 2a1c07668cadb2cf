# A planned stop right after the first election does not hand over

**Found by** CI: `LifecycleTest.PlannedStopHandsOverLeadershipAndEndsStreams` failed when its node stopped 57 ms after the election.

**Symptom.** The node exited at once, and its shard needed an election. If a follower stopped that early instead, the shard had no quorum until it returned.

**Cause.** After an election by unanimity, the shard admits the new incarnations in three round trips. Until then, a follower declined leadership, which its leader could not tell from a follower that
is stopping too. And a follower did not know that the admission of the others needs its acknowledgements. `TestCluster::start_all_nodes` waited for all admissions, which hid both.

**Fix.** `FollowerStatus::awaits_admission` is separate from `accepts_leadership`: the leader waits for such a follower, and hands over once it is admitted. A follower that awaits admission stays while it has a leader.
Neither applies to a replica that is being rebuilt, which can take hours. `drain_timeout` bounds both. The test cluster no longer waits for admissions.

**Test.** `EarlyPlannedStop.*`, of which 6 of 12 cases failed before.
