# 323: A catch-up over a slow link is sent again every round trip

**Found by** the [simulated operator](../decisions/simulated-operator.md), in its first 60 seeds with slow links. It was not shown on real processes.

**Symptom.** A new copy needed one epoch of 840 kB over a link of 40 kB/s. Its leader queued that epoch five times a second, and the move had not ended 90 s after the link was repaired.

**Cause.** A catch-up uses the bulk lane, and returns to the replication lane once its epochs have left their queue. It estimates the queue from the age of the oldest unacknowledged epoch.
Just after a start, that age is below a round trip, so the queue seemed empty. The next epoch overtook the catch-up, the follower rejected the gap, and the leader started again.

**Fix.** A catch-up ends only after its first acknowledgement. A second rule, to await all acknowledgements after one failed attempt, was written too. No test or seed needed it, so it was removed.

**Test.** `SlowCatchUp.LaterEpochsDoNotKeepOvertakingTheLastMissedOne`. Without the fix, the epoch arrived seven times in 40 s, and the follower stayed behind.

**Cost.** A short catch-up can stay on the bulk lane for one more heartbeat.
