# Bug 121: a leader hands its shard to a follower that is just as backlogged

**Found by** an independent tester (a model) of the fixes, from reading, and reproduced in a scenario.

**Symptom.** If the followers' stores stopped taking writes 0.3 to 1.2 s after the leader's, the leader gave up its shard, although no copy could do better. No answer was wrong.

**Cause.** A follower offered to lead until the very moment at which it would refuse to campaign, four election timeouts into its backlog. Its leader decides on an older status.

**Fix.** A follower withdraws its offer after one election timeout without a write. A handover therefore needs a target that has taken writes recently, and that target still campaigns.

**Test.** `SharedBacklog.MovesNoShardAndEndsWithTheBacklog`.

**Cost.** A planned handover waits while both followers' stores have been backlogged for more than one election timeout.
