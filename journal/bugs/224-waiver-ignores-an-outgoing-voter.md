# 224a: A waiver misses a shard whose vote was moving

**Found by** an independent tester (a model), with a power loss just after "moves a vote".

**Symptom.** The lost site was waived on all other nodes, and one shard still had no leader.

**Cause.** A replica used its waiver only if an arbiter or one of the first three copies was at the waived site. In a joint membership, the outgoing voter is the fourth copy.

**Fix.** `ShardWaiver` looks at the voters of both lists. Two cases of the same kind came up in review:

- Only the candidate's log has the membership with the lost voter. So a voter also looks at the membership in the vote request, if that log is not behind its own.
- An arbiter never used a waiver, so a shard with an arbiter could not continue after a power loss in which it lost one of its two other copies. It now follows the same rule, with the same gap of terms.

None of this changes what a waiver certifies or how a quorum counts it: a node with all that its earlier incarnations wrote is as good as those.

**Tests.** `WaiverScenario.AppliesToACopyThatIsGivingUpItsVote`, `AppliesToAVoterThatOnlyTheCandidateKnows`, `AppliesToAnArbiter`.

**Cost.** None in speed or format. A copy whose vote an arbiter holds no longer triggers a waiver, because no quorum needs it.
