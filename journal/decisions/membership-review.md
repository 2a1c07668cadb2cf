# Review of incarnations, request ids and their replaced tests

A model that wrote none of this code reviewed [votes that belong to incarnations](votes-belong-to-incarnations.md) (`5540e72` and `b0321e3`), the first version of
[the rule of request ids](request-id-rule.md), and the tests that these and [the migration](migration.md) replaced.

It worked mainly by reading. It ran `replication_test` (75 tests pass), the planted bugs of the table, and two scripts against a local cluster. For a rule without
a planted bug, the table names a test whose schedule needs that rule; the rule was not removed to see the test fail.

It found no schedule within the fault model that loses a confirmed commit or gives a stale read, and no assertion that an ordinary fault triggers.

## Findings

| | Finding | State |
|---|---|---|
| 1 | A waiver counted for a disk that knew it was rolled back, even beside a listed voter. That erased a commit which 0.2.0 kept, and its test had been narrowed. | Fixed in `b0321e3`, with the old test. |
| 2 | `status` was healthy before an admission was synced. A power loss then, and a lost disk at another site, left two marks of a loss and no leader. The simulator used a stricter condition than `status`. | Fixed in `b0321e3`. |
| 3 | The upgrade's conversion of vote states, the membership in a checkpoint and the addressing of frames had no tests. Two restored sites had no procedure. | Fixed in `b0321e3` and `1964713`. |
| 4 | Ann pays Ben under id 7 with her `id_partition`, and no scope. A look-up of Ben's own id 7 then says `COMMITTED`. If she was rejected, his `transact` returns her rejection. Both ran on a cluster. | Open at the end of the review. Proposed: a global send with an `id_partition` stores markers in its other written partitions. |
| 5 | With the library of `2334fa5`, two payers use one id at one shop. The second is told `CommittedByOtherRun`, and the shop has 10, where nodes of 0.2.0 give 20. The test of that hazard had been deleted. | Open at the end of the review. Proposed: the conflict with a marker has no stored answer. |
| 6 | A veto appears only in the log, not in `status`. The `.proto` still describes witnesses and `conflicting_sites`. A lost node record still ends an incarnation, although it holds only a counter. | Open; none affects safety. |

One guess was wrong: the present `transact` was expected to adopt Ann's commit too. It compares digests first, and returns the conflict.

## Rules

Files are in `src/protocol/replication` unless they have a directory. Names in lower case are planted bugs, each of which made a test or a seed fail. Every rule is enforced as designed unless its verdict says more.

| Rule | Code | Test or planted bug | Verdict |
|---|---|---|---|
| The witness names the log's last incarnation, and is not locked | `ports/incarnation.h`, `storage/log/local_witness.cc` | `IncarnationChoice.*`, `LocalWitnessTest.ProvesNothingWhileAnotherProcessLocksIt` | Holds. The simulator shares the decision, but not the lock. |
| Two listed incarnations or unanimity, judged by the receiver | `quorum.cc` | `count_any_incarnation`, `Quorum.*` | Holds |
| A process counts only for what began after it was heard | `Election::electorate_`, `VoterProgress::first_index` | `count_unheard_process` | Holds |
| Epochs are addressed to one process | `session/peer_sessions.cc`, `Append` is never relayed | `PeerSessions.DeliversAFrameOnly...` | Holds |
| No campaign before the bound | `Election::can_be_elected` | `campaign_below_bound` | Holds |
| A vote names an incarnation, and counts in the requesting process | `election.cc` | `vote_for_node`, `take_vote_of_other_process` | Holds |
| Unanimity fails after two losses, or two logs before the common end | `quorum.cc` | `ignore_data_loss`, `ignore_common_end` | Holds. The added vote that ignores its bound counts only as the faulty site. |
| Two sites store a durable epoch | `is_stored_at_two_sites` | `bound_replaces_copy` | Holds |
| A publisher and its leader have a slot in both lists | `records/membership.cc` | `publish_from_new_list`, `publish_under_any_leader` | Holds |
| The leader counts synced indexes | `Follower::get_synced_index` | `Publication.*` | Holds |
| A bound is synced, and requested only for what two sites store | `follower.cc`, `LeaderQuorum::on_heartbeat` | `acknowledge_without_bound`, `LeaderQuorumTest.BoundIsRequested...` | Holds |
| Each change is joint, and waits for the previous one | `Membership::plan_change`, `LeaderQuorum::plan_change` | `skip_joint_membership`, `overlap_membership_changes` | Holds |
| A disk fault ends at a durable admission | `replica_incarnation.cc` | `Admission.IsReportedOnlyOnceItIsSynced` | Holds after finding 2 |
| A membership applies on append, reverts on truncation, and survives checkpoints | `epoch_log.cc`, `applier.cc` | `EpochLog.Membership...`, `.Snapshot...`, `MachineFault.TwoCopiesElectALeader...` | Holds |
| Campaigning and leading need a direct link | `Follower::can_campaign`, `Leader::check_quorum` | `Election.ReplicaWithoutADirectLinkDoesNotCampaign` | Holds |
| Relayed replies name both processes, and lead to admission | `leader_quorum.cc` | `MachineFault.RebootedCopyIsAdmittedByTheBound...` | Holds |
| A staleness proof needs two slots | `snapshot/staleness_prober.cc` | `LeaderQuorumTest.OnlyAListedFollowerGetsAProof...` | Holds |
| Term ids are compared | `history_check.cc` | `HistoryCheck.*`, `DiskOfAnotherHistory.*` | Holds |
| Three empty disks elect nobody | `quorum.cc` | `Quorum.UnanimityFails...` | Holds by their marks of a loss. Unlike in the design, every empty log implies the first membership. |
| An unused directory exits before it votes | `is_directory_superseded` | `HistoryCheck.DirectoryOfInitExits...` | Holds |
| A waiver names only the log's incarnations on this machine | `IncarnationList::list_waivable` | `EarlierMachine.CannotBeReplacedByAWaiver`, `WaiverOnAnEmptyDisk.*` | Holds after finding 1 |
| A torn frame is no loss | `storage/log/log_recovery.cc` | `StorageFault.NodeRestartsTwiceWithATornTail...`, in the simulator | Holds |
| A later watermark vetoes unanimity | `election_veto.cc` | `ignore_veto` | Holds |
| A contradicted tracker exits | `durability/tracker.cc` | `MachineFault.NodeThatKeptRunning...Exits` | Holds |
| Upgraded votes match no candidate; bounds and losses are kept | `storage/migration/convert_replication.cc` | `VoteStateConversion.*`, `Election.VoteFromBeforeTheUpgrade...` | Holds |

Releasing a copy, and voters without a copy, do not exist on fixed placement.

For request ids, no sequence was found that keeps `id_partition` and the scope and pays twice against the manual's rule, also with the migrated rows of each release.

## Replaced tests

| Tests | Verdict |
|---|---|
| `EarlierMachine`, `SuccessiveRestores`, `WaiverOnAnEmptyDisk` | Stricter: they check balances or leaders, and expect no failure. |
| `WaiverInABackupDoesNotVouchForItsRestore` | Was weaker, and is restored (finding 1). |
| `TwoHistories`, `check_reboots`, the other changes of `DiskVerification` | As strict for each shard. `check_reboots` no longer checks that a starting node answers `Describe`. `OlderLogIsStaleAfterAnInterruptedStart` no longer waits for a step of that start. |
| `RebootedNodeCountsAgainIfItsPeersCannotReachEachOther` | It now needs relays, which a server always has. |
| `UpgradeTest`, `TableRewriteTest` and the other tests of old formats | Stricter: real directories of three releases, and a fault at every file operation. |
| The fuzz target's row-delta blocks | **Weaker.** No fuzz target reaches `storage/migration/legacy`. A table's checksum is verified before it is decoded. |
| `RequestIdRule` | Stricter, by its exact model. Its payees never pay, so it could not show finding 4. |
| The copy of an id to an added `id_partition`, and two cases of `ProvisionalResults` | **Weaker,** because that behaviour was given up, as its entry states. The copy has since been [restored](../bugs/added-id-partition-stays-empty.md). |
| The nested id conflict | **Deleted without a replacement** (finding 5). |
| Exceptions of `transact`, the stamps' expected failure, and `sum` of no rows | As strict, for the new rules. |
