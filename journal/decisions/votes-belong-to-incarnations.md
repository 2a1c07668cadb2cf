# Votes belong to incarnations

This replaces [the voting rule](voting-rule.md) of release 0.2.0. [The list of rules](../../src/protocol/replication/README.md#lost-and-stale-disks) has the present ones.

## The problem

In 0.2.0 a vote belonged to a node, and the node itself decided whether its disk could be trusted. It asked its local witness, the other nodes' records of its starts, and a survey of its peers. Each bug
added a case to that decision, and four were open: [117](../bugs/117-local-witness-of-earlier-address.md), [160](../bugs/160-successive-restores.md), [161 and 162](../bugs/161-replaced-process-and-restored-waiver.md).
They have one cause. An earlier machine or a frozen process has a consistent disk and a matching witness, so nothing that it can see tells it that it was replaced. Only the shard knows that.

## Options

| Option | Result |
|---|---|
| One more case for each bug | Built for 161 and 162, in 6 lines. None exists for 117: the running nodes see exactly a restart while a site is down, which must proceed. |
| Every start waits for all sites | Safe, but a process could not restart while a site is down ([bug 39](../bugs/39-restart-waits-for-witness.md)), and a frozen process never starts. |
| The shard logs which incarnations vote | Chosen. Replacing an incarnation is Raft's joint consensus, so an earlier machine is a removed member. The only addition is unanimity, for a power loss of all sites. |

## What building it showed

- **A damaged store beside a power loss would have stopped a shard for good.** The damaged replica has the end of its lost log as its bound, and a leader's log usually ends after all others. After a power loss its vote is
  needed for unanimity, but it would refuse every candidate. It now grants a vote that says that it ignores its bound. That counts only for unanimity, and as the one faulty site.
  `MachineFault.PowerLossNeedsNoOperatorIfTheLongestLogLosesItsEpochs` has the schedule.
- **A witness that merely disagrees is no evidence of a loss.** If two nodes start once on the files of `init` under their mount points, their real volumes disagree with the new witnesses. Two sites would
  report a loss, and unanimity would fail for good. So a log counts as rolled back only if the witness has a higher sequence, and the log is not empty.
- **The header grew too much.** With the term id, the common end and an empty membership in every epoch, an epoch of one transfer grew from 83 to 87 bytes. These fields now follow a marker, and the common end is written only when it changes.
- **A waiver also applies while the waived site runs on an empty disk.** That site can add nothing, and the manual of 0.2.0 prescribes this case.
- **A waiver must not outweigh evidence.** The first version let a waiver count for a disk that was known to be rolled back, and `WaiverInABackupDoesNotVouchForItsRestore` had been narrowed to match. A reviewer (a model) showed
  that this lost a commit which 0.2.0 kept. Such a reply now forms no quorum with a listed voter while the third is absent, and the test has its old schedule.
- **An admission is reported only once it is synced.** The same reviewer found that `status` could be healthy while the disk still had its mark of a loss. The simulator had hidden that, because it also looked at the disk.
- **A start still waits up to a second for its peers.** Nothing depends on their answers, but the workers then begin with links and the cluster time.
- **The sessions no longer order processes.** A node talks to the process that it heard first most recently, and returns to an earlier one if that answers a later hello. It keeps each process's sequence numbers, so no frame is delivered twice.
- **Leaders shared a saturated link only on average.** The first leader of an iteration took all freed memory, and the order rotated in every iteration, so the shares were random. With this change's other
  random draws, `SaturatedLink.LeadersWithEqualBacklogsGetEqualShares` saw 39 and 23 epochs. The order now rotates only after an iteration that has queued epochs.

## Cost

- An election by unanimity takes one more round trip to the farthest node, for the veto.
- A restore of the whole cluster needs a waiver if exactly two of a shard's three machines still have their local witnesses, because that looks like a site that has missed the restore.
- A node that missed a restore is no longer excluded as a whole. Its replicas rejoin the shards whose histories still fit.

## Planted bugs

Random seeds must find the bugs of the first list in `planted_bug.h`, and tests of `tests/replication` those of the second. The rules for choosing an incarnation and for waivers are pure functions that the storage shares,
so they have no planted bugs; `IncarnationChoice` has one test for each of their conditions.

## Replaced tests

| Old test | Replacement | Why |
|---|---|---|
| `EarlierMachine.ExpectedFailureIfOnlyAWaivedSiteAnswersItsStart` | `EarlierMachine.CannotBeReplacedByAWaiver` | Bug 117 is fixed. |
| `EarlierMachine.WaitsForAnotherSiteIfOneThatItsDiskHasWaivedObjects`, `DiskVerification.OneObjectionOutweighsTheLocalWitnessOfAnEarlierMachine` | `EarlierMachine.FormsNoQuorumWithACopyThatMissedADeposit` | No node objects any more. It checks the reads, also for a frozen process. |
| `SuccessiveRestores.ExpectedFailureIfALinkIsDownFromTheFirstToTheSecond` | `SuccessiveRestores.RecoverIfALinkIsDownFromTheFirstToTheSecond` | Bug 160 is fixed. |
| `TwoHistories.*`: the node reports conflicting sites and syncs nothing | No replica of it leads or changes its log | Detection is per shard. |
| `DiskVerification.DisksFromBeforeTheFirstStartAreRefused...`, `.OlderLogIsStaleAfterAnInterruptedStart`, `.LostLogEndElectsNoShorterLog...` | The same names, without the node records | The record has only a start count. An upgraded log is now the same case as that of `init`. |
| `DiskVerification.RebootedNodeCountsAgainIfItsPeersCannotReachEachOther` | The same, with relays | Votes now cross a cut link by a relay. Only the simulator can switch relays off. |
| `DiskFaults.SecondRestoreWaits...` | Its backup now lacks a sync | A backup that lacks only a start has lost nothing. |
| `Election.RecoveringReplicaFirstVotesInTheTermAfterItsRecovery` | `Quorum.IsTwoListedIncarnationsOrAllThreeNodes` | Such a replica votes, and the candidate decides what that counts for. |
| `EpochLog.ReplicaThatDropsAcknowledgedEpochsElectsNoLogWithoutThem` | `Election.ReplicaThatDropsAcknowledgedEpochsKeepsThemAsItsBound`, `Quorum.VoteThatIgnoresItsBound...` | See above. |
| `EpochLog.UnverifiedReplicaIsNotElectedWithoutTheDurableEpochOfItsPeers`, the survey's cases of `HistoryCheck` | `HistoryCheck.*`, `Waiver.*` | Votes carry the history. |
| `NodeRecord.VersionOneKeepsItsCounts...`, `EpochFormat.Reads...OfVersion2` | The release fixtures; `EpochFormat.*` with version 5 | Only the migration reads old formats. |
| `check_witnesses` | `check_reboots` | A shard waits instead of a node. |
| `LifecycleTest.NodeRefusesTransactionsUntilItsWitnessesAnswer` | `...UntilItsPeersAnswer`, with a long `max_start_delay` | The wait is bounded. |

## Open

- A veto appears only in the candidate's log. `ReplicaStatus::vetoing_node` has yet to reach the `.proto` and `status`.
- At `2f8c7a7`, seed 31221 failed the progress check under lasting cuts. Six leaders shared one link and a packet pool of 2 KiB. All kept confirming, but one shard lagged by more than the check's 4 s. The seed passed with a pool of 4 KiB, and
  also with the earlier rotation of leaders. Either change alters the whole run, so that does not show whether the new rotation is worse.
- The simulator rarely reaches two successive restores beside a deposed leader, because on fixed placement the first admission needs that leader's node. Only scripted tests find `count_unheard_process`.
