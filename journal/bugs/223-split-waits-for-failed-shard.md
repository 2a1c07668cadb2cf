# A split stopped half of a healthy shard

**Found** by a tester, a model: with another shard down, 18 of 40 writes to the split shard failed 20 s later. A second tester confirmed a review's other case: the child did not fit the volume of `data/`, and never started.

**Cause.** The parent fences the child's partitions, and then waits for their undecided transactions, which any shard may have to decide. Only the controller checked for leaders and space, and it measured only volumes that already had data.

**Fix.** `split-shard` waits until every shard has a leader and confirms, and the controller finds space on each copy's node. After its timeout, nothing is split. The spare space of a node now includes the volume that gets new replicas,
which also applies to moves. The controller's own splits also wait while a node with copies has no link.

**Still open.** A shard that fails between that check and the end of the pause, a few round trips later, still prolongs the pause until it returns. Closing that window needs a parent that can lift its fence, and so a routing that follows the logs instead of the topology.
`Split.ExpectedFailureIfAnotherShardFailsDuringThePause` shows it.

**Tests.** `SplitCommandTest.DoesNotStartWhileAnotherShardIsDown`, `Splitting.WaitsForAbsentNodesAndForDiskSpace`, `DataVolumesTest.VolumeOfNewReplicasLimitsTheSpareBytes`.

**Cost.** No shard can be split while any shard is down. The command must reach the leader of shard 0.
