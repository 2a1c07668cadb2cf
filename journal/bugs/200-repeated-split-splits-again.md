# Repeating `split-shard` after a timeout split again

**Found** by a tester, a model, who followed the manual's "safe to repeat": one requested split turned five shards into seven. A repeat of an interrupted `--all` halved the finished shards and their children.

**Cause.** The request was idempotent only within one run of the command, by the shard count that the run had read.

**Fix.** The topology marks a child as unreported. A request for its parent returns that child, and `--all` skips it. The command clears its marks after it has printed all results.
If that last step fails, it still exits with 0, since a repeat would be the unsafe reaction. `status` warns of a mark.
Refusing a split only while the last child lacks a leader would not do: the child usually has one by the time of the repeat.

Cluster version 5 has no field for the mark, so a repeat cannot be told from a new request. The command therefore refuses to halve a shard before `finalize-upgrade`.
Refusing only a shard that has been halved before would interrupt `--all` halfway, and let its repeat halve the children. `--partition` is idempotent, and the controller never repeats a request, so both still work.

**Tests.** `SplitCommandTest.RepeatFinishesAnInterruptedCommand`, `Splitting.RequestIsRepeatedUntilItIsAcknowledged`, `Splitting.RequestIsRefusedBeforeTheUpgradeIsFinalized`.

**Cost.** One more change of the topology for each command, a field of cluster version 6, and no halving by hand during an upgrade.
