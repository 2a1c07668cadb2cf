# Bug 66: a directory from an earlier `init` is served

**Found by** an independent tester (a model) of disks.

**Symptom.** After 17 restarts of the cluster, one node got its directory from a trial with the same cluster file. In 4 of 9 runs it led again with the trial's balance, and 100 + 1 committed as 1,000. In the others it was down; in the four that were inspected, it failed an invariant of the applier at every start.

**Cause.** `cluster_id` is only a name, the incarnation is compared with nothing outside the directory, and `StartHistory::lacks_progress` cannot judge what precedes its 16 starts. The node recovers as stale, but keeps its log and store, whose terms and indexes match by chance.

**Fix.** The data names its history. Each leader draws an id for its term, which its first epoch and every checkpoint hold, and the survey of an unverified or recovering replica compares them. Such a replica follows no leader
that lacks its last durable epoch, and takes no bound from a peer with another history. Its data is kept, and `status` names it.

| Option | Why not |
|---|---|
| An incarnation of the cluster | It misses a directory from before a restore of the whole cluster. |
| A longer history of starts | A rebuild clears it, so a restored disk of the right history would need an operator. |
| Discard the data of every stale disk | A wrong witness would then destroy a copy. |
| A conflict if a log ends after a peer's durable epoch and lacks it | A stale tail of a later term does so within one history (figure 8 of the Raft paper). That case only withholds the election. |

**Test.** `DiskOfAnotherHistory.*`, `EpochLog.ConflictsOnlyWithAnotherLeaderOfATermOrAnotherDurableEpoch`, `.UnverifiedReplicaIsNotElectedWithoutTheDurableEpochOfItsPeers`.

**Cost.** Record format 4: 5 bytes per term. After a reboot, a replica follows a round trip later. Peers that rebooted beside such a disk wait until it is replaced.

**A second form.** An independent tester (a model) of recovery ran both clusters on `2334fa5`, whose terms have no ids, and put the trial's directory back after the upgrade. It was served again. Nothing in such a directory
tells it from a backup of the right cluster, so a node now exits if its disk is from before the upgrade and a witness has seen it run since. Such a backup of one node needs `rebuild` instead.
`DiskVerification.DisksFromBeforeTheFirstStartAreRefusedAndLeaveTheRealOnesIntact` shows it. A directory that is swapped before the upgrade's first start is still judged only by its start count and its terms, as `2334fa5` did.

**A third form,** found by reading. The survey compared only the ids of the durable and the last epoch, so log matching could keep a foreign term between them. It now has the id of every term after the
durable epoch. `EpochLog.ConflictsWithAnotherLeaderOfATermBetweenTheDurableAndTheLastEpoch` fails without that.

**Snapshots.** The same tester suspected that such a disk still serves reads at a given clock, if its log's clock is in the future. A scenario returned the discarded balance. A replica now serves no
snapshot until its history is known, which is a round trip after its start. `LogOfAnotherHistory.ServesNoSnapshotAlthoughItsClockIsAhead` shows it.
