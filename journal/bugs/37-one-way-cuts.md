# Bug 37: one-way cuts blocked elections

**Found by** an independent tester (a model) of replication.

**Symptom.** A former leader that sent but did not receive kept two connected copies from electing anybody. A leader that reached one follower and heard only the other never stepped down.

**Cause.** A replica gave way to another candidate once per pre-vote of its own, so with a round trip above the heartbeat interval every one was cancelled. And any status counted as contact, also from a follower that did not hear its leader.

**Fix.** A replica gives way once per term without a leader. A status counts as contact only while the link answers hellos, which takes both directions.

**Test.** `ElectionProgress.FormerLeaderThatOnlySendsBlocksNoElection`, `ElectionProgress.LeaderWithoutATwoWayLinkStepsDown`.

**Cost.** None seen.
