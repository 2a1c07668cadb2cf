# Tests run without their fixes

These tests had never been seen to fail. A second reader (a model) put each part of each fix behind a temporary switch, and ran the tests with one part off at a time.
With all parts on, they pass. Seven parts had no test that failed. Their new tests are marked, and were seen to fail.

| Bug | Disabled | Tests that fail |
|---|---|---|
| 12 | The witnesses' comparison of starts | `TwoHistories.SiteThatMissedARestoreStaysOut`, `.WaivedSiteDoesNotEraseLaterCommits` |
| 12 | The need for two objections | `TwoHistories.SiteThatReturnsWhileTheOthersRestartMakesNoneOfThemRecover` |
| 12 | The history check at every start | `TwoHistories.SiteThatReturnsAfterManyStartsNeitherFollowsNorLeads` |
| 12 | That check, only for votes; only for publications | **New:** `HistoryCheck.VoteCountsOnlyIfTheVoterHasTheSameHistory`; `.ReplicaPublishesOnlyAfterAPeerHasShownTheSameHistory` |
| 12 | The terms that a waiver skips | **New:** `HistoryCheck.WaiverSkipsTheTermsThatTheWaivedPeerMayHaveSeen` |
| 15 | The check against an old log; the mark outside the volume; empty mount points | `UpgradeTest.AnUnmountedShardVolumeOfVersionTwoIsRefused`; `FileIdentityTest.AMountPointWithTheFilesOfInit…`; `.InitAndRebuildAcceptVolumes…` |
| Mount points | The check of a log of `init`; the mount markers | `FileIdentityTest.AMountPointWithTheLogOfInit…`; `.AMountPointWithAnOlderCopy…` |
| Mount points | The upgrade's check despite `present`; its note of empty shards | `UpgradeTest.AMountPointWithTheFileOfInitIsRefused`; `.AVolumeThatIsMountedOnlyAfterTheUpgradeIsRefused` |
| Mount points, 66 | The refused start, for a disk of `init`; for one of an earlier release | `DiskVerification.DisksFromBeforeTheFirstStart…`, for each |
| 35 | The store's stall as an impairment | `ImpairedLeader.StoreThatTakesNoWritesEndsInAHandover` |
| 38 | The spare space of the log | `SlowTransferTest.TheLogKeepsTheEpochsAfterTheSnapshot…` |
| 48 | The sync time in both limits; in that of saturation; its measurement | `SlowSyncs.OnAllNodesAreNeitherLagNorOverload`, for the first two; `SyncLatency.IsMeasuredByTheLog` |
| 53 | The weight; the spare time | `FairQueueTest.ShardsThatWereTakenOver…`; `.BacklogOfAShardThatWasTakenOver…` |
| 53 | The mark of a shard as taken over | **New:** `TakeoverWithSlowWorkers.HomeShardGetsSevenEighthsOfASaturatedWorker` |
| 62 | The cancellation of a return home; the wait for `is_pinned` | `LeaderMove.CancelsAReturnHomeThatHasBegun`; `AdminPollingTest.RepeatsAMoveToTheCurrentLeader…` |
| 65 | The check of the start id; the previous id in the manifest | `FileIdentityTest.AStoreOfADiscardedHistoryIsDamaged`; `.AStoreStaysValidIfStartsEnd…` |
| 66 | The detection of a conflict | `DiskOfAnotherHistory.*`, `EpochLog.ConflictsOnlyWith…` |
| 66 | The comparison of term ids; the durable epoch as a condition of verification | `EpochLog.ConflictsOnlyWith…`; `.UnverifiedReplicaIsNotElected…` |
| 66 | The leader's random term id | **New:** `HistoryWithEqualTerms.NeitherFollowsNorLeads`. The histories of the other scenarios differ in their terms too. |
| 66 | No bound from another history | **New:** `HistoryCheck.UnverifiedReplicaTakesNoBoundFromAnotherHistory` |
| 66 | No snapshot before the history is known | `LogOfAnotherHistory.ServesNoSnapshotAlthoughItsClockIsAhead` |
| 67 | The verification of old tables over 128 KiB | `FileIdentityTest.ALargeTableOfAnEarlierVersion…` |
| 68 | The request for the tail; the need for a greater end; for a continued log | `TailTransferScenario.*`; `.IntactCopyReplacesItsUnconfirmedEpochs`, for the last two |
| 68 | Reads of discarded epochs | `FileIdentityTest.TheEpochsOfADamagedStoreStayReadableUntilTheNextAppend` |
| 68 | The condition for an unverified replica's epochs | **New:** `HistoryCheck.UnverifiedReplicaOffersItsLostEpochsOnlyIfTheThirdDiskIsFaulty` |
| 80 | The refusal of a rebuilding peer's answer; the local witness's proof | `DiskVerification.RestoredDiskBesideAnEmptyOne…`; `LocalWitnessTest.NoticesALogThatLacksItsLastSync` |
| 100 | The exception for the libraries' items | `RequestIdScope.GuardItemOfALibraryIsNoDebitOfTheIdPartition` |
| Second waiver | The merge of the sites | `DataDirectoryTest.ASecondWaiverAddsItsSites` |
| Waiver in a backup | Its id; the witnesses' objection | `LocalWitnessTest.IgnoresAWaiverThatABackupBringsBack`; `DiskVerification.WaiverInABackupDoesNotVouchForItsRestore` |

Each of bugs 1 to 63 has a file here that names at least one existing test or reproduction, and no name of a test in those files is stale. A script compared the names with the sources.

## Later tests

A developer (a model) who had written none of these fixes reverted each in a copy of its source. Each test passes with the fix.

| Reverted | Tests that fail |
|---|---|
| Bug 153: `Expression.__array_ufunc__` | `test_expression_opts_out_of_numpy_operators`. It checks only the attribute. With NumPy 1.24.2, by hand, all six comparisons raised or warned without it, and equalled those of an `int` with it. |
| An `ExceptionGroup` of network failures as a transient error | `test_failure_of_the_network_leaves_the_id_free[raise_error_group]` |
| The condition that all members of the group are such failures | **New:** `test_decline_rejects_the_id_in_a_group_with_a_failure_of_the_network` |
| The partition of a failed read in the stored rejection, in C++; in Python | `RejectedReadTest.StoredRejectionTouchesItsPartition`; `test_stored_rejection_touches_the_partition_of_the_failed_read` |
| The abort of a duplicate whose provisional results differ; `kStoredResultsBit` in its age | Both `ProvisionalResults.AreNeverConfirmedWithTheResultsOf…`, for each |
| Bug 128: the storage's low-disk state | Both `GarbageSpaceTest.BelowTheDiskReserve…` |
