# 248: a split pauses its partitions for seconds, and leaves unknown outcomes

A tester (a model) traced splits under `payments`, and a review of the design found the last two causes by reading. With ten nodes at 200,000/s, a child paused for 0.7 to 2.4 s, and 19 of 112 first elections failed.
`scripts/benchmark_membership.py grow` showed 501 unknown outcomes and a p99 excess of 11 s.

| Cause | Fix | Test |
|---|---|---|
| The parent's leader learned the topology from a hello and a request, up to 440 ms after the first node had begun to hold the child's work | The node that makes a change sends it to all peers | `PeerSessions.SendsANewTopologyToAllPeersUnlessOneHasSentIt` |
| A copy made 23 syncs, one after the other, between `Split` and the child's start | The topology's arrival starts a checkpoint and creates the directory. The child waits for neither the parent's manifest, nor a second write of its own, nor the second copy of the list. Seven syncs remain: three tables, the manifest and the list | `ForkTest.PreparedChildWaitsOnlyForTheNewTablesAndFourSyncs`, `SimulatedFork.BothStoresKeepTheirRowsThroughCrashesAndPowerLosses` |
| A voter granted the pre-vote as an arbiter, and the vote as a replica with a new process id. The candidate ignored that vote, and waited for its timer | A fork keeps the node's process id, unless this process has had a replica of the shard | `SplitWithSlowForks.EachChildNeedsOneElection` |
| Gateways took the child's first leader for a failover, and 640 ms later called its undecided sends unknown | Term 2 of a child has no predecessor that could have lost a send | `SplitWithSlowReads.TheFirstLeaderOfAChildMakesNoOutcomeUnknown` |
| A child's worker was its id modulo the worker count, as was that of a shard that moved to a new node | `ShardWorkers` gives a child the least loaded worker other than its parent's. Shards without a replica are dealt by their home site | `ShardWorkersTest` |
| A closed store left its context and its entry in the checkpoint scheduler | Its tasks and tables share the ownership of the context | `StoreSetTest.ClosedStoreFreesItsContextAndHooksAfterItsLastTable` |

A second reader (a model) disabled eight parts of the fix, one at a time: the broadcast, the fork before the parent's manifest, the skipped second write, the kept process id, the exception for term 2, the choice of the worker,
and the release of the context and of the scheduler's entry. Each time, the first test of its row failed, except that the test of the fork before the manifest blocked until it was stopped after 100 s.
The early checkpoint and the skipped second copy of the list were not disabled.

[The decision](../decisions/split-pause.md) has the measurements and the rejected options.

## Cost

A split makes one more checkpoint of the parent. If a node crashes before it has written the second copy of its list, and the first is also damaged, it loses the new replica as if that store were damaged.
No format changed, and 0.4.0 accepts a topology that it has not requested.

`WaiverScenario.AppliesToAChildThatForksAfterTheStart` relied on the slow spread of the topology, and now withholds the topology from one node.
