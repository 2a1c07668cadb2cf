# 221: Once an arbiter votes, two intact copies no longer suffice

**Found by** an independent tester (a model). **Open by design:** [the decision](../decisions/two-copies-or-an-arbiter.md) proves that no quorum rule can give both this and the arbiter's gain.

**Symptom.** The absent copy returned after the arbiter and another copy had failed. The shard had no leader, and `status` did not name the arbiter as a cause.

**Change.** `status` names the unreachable voters of a shard without a leader, and the fault model states the condition. If both of them are lost for good, only a restore helps.

**Tests.** `ClusterStatus.NamesTheUnreachableVotersOfTheLatestMembership`, and the expected failure `Arbiter.ExpectedFailureOfTwoCopiesWithoutTheArbiter`.

**Cost.** One new field in `ReplicaStatus`, which an older node leaves empty.
