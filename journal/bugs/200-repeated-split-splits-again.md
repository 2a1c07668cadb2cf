# Repeating `split-shard` after a timeout split again

**Found** by a tester, a model, who followed the manual's "safe to repeat": one requested split turned five shards into seven. A repeat of an interrupted `--all` halved the finished shards and their children.

**Cause.** The request was idempotent only within one run of the command, by the shard count that the run had read.

**Fix.** The topology marks a child as unreported. A request for its parent returns that child, and `--all` skips it. The command clears its marks after it has printed all results.
If that last step fails, it still exits with 0, since a repeat would be the unsafe reaction. `status` warns of a mark.
Refusing a split only while the last child lacks a leader would not do: the child usually has one by the time of the repeat.

**Tests.** `SplitCommandTest.RepeatFinishesAnInterruptedCommand`, `Splitting.RequestIsRepeatedUntilItIsAcknowledged`.

**Cost.** One more change of the topology for each command, and a field of cluster version 6. Until `finalize-upgrade`, a repeat still splits again, and the error says not to repeat.

That loses no data, and cluster version 5 has no field for the mark. `Splitting.ExpectedFailureIfARequestIsRepeatedBeforeTheUpgradeIsFinalized` shows it.
