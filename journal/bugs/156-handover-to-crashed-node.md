# Bug 156: a handover to a node that had crashed lasted 4 s

**Found by** an independent tester (a model) of the core.

**Symptom.** Two shards were moved to a node that crashed 20 ms later. Transactions on both first confirmed after 4 s, although each kept its leader and a majority.

**Cause.** A leader decides no cross-shard transaction during a handover, and cancelled one only when it was overdue.

**Fix.** It also cancels it after an election timeout without contact with the target.

**Test.** `LeaderMove.EndsAnElectionTimeoutAfterItsTargetHasCrashed`.

**Cost.** A target that was only paused for that long needs a new handover.
