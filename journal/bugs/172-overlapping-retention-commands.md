# The second of two overlapping `retention set` commands reverted the first

**Found by** an independent tester, which was a model. One command put `audit/` on hold, and another changed the results 4.5 s later. Both exited with 0, and `audit/` expired again.

**Cause.** The command read, changed and wrote the policy without a compare-and-set. Both sent the same version to all shards, which broke the tie by the content.

**Fix.** Only the leader of shard 0 takes a policy from an operator, and only with the version after its own. Once that is applied, it sends it to all other leaders. Leaders pass on only applied policies,
since the next leader could accept another one for a version that was not durable. The losing command says that it changed nothing. Letting the earlier policy win the tie, as the tester proposed,
would have depended on the clocks of the operators' machines.

**Tests.** `Retention.OnlyOneOfTwoConcurrentPoliciesTakesEffect` and `test_overlapping_commands_change_the_retention_or_fail`. The simulator's operators now overlap, and it checks that each version has one policy.

**Cost.** The command takes one replication longer. No format changes. A leader of 0.3.0 still takes any policy, so the rule holds once all nodes are upgraded.
