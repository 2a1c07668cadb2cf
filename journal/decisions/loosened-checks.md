# Checks that were loosened, or that avoided a fault

A review of the project's records (by a model) listed them as K numbers. The reviewer of each check below, also a model, had not written it.

## Loosened after `2334fa5`

| Check | Verdict |
|---|---|
| K63: the server tests ran with an election timeout of 10 s | **Restored** in `make test`. Its 59 tests with a `TestCluster` or beside one passed 12 of 12 runs, at load averages of up to 185 on 20 cores. Builds with a sanitizer keep 9 s: the elections were seen there, and the same assertions run at the default without it. |
| `has_kept_end` and `records_loss` in the storage simulation | **Tightened.** They let any earlier bound excuse a later loss, after damage to any file. Now the whole vote state must be kept, and the bound must cover the earlier bound and the last epoch. A loss needs damage to that store or to the log. A store may be discarded only if the bound exceeds its checkpoint. Seeds 1 to 2,150 met that. The first version also demanded a higher bound after damage to the log, which was wrong for a replica that loses epochs below its bound during its rebuild. |
| `ACompactionKeepsTheIdenticalTableOfAnotherRun` | **Restored.** Tables now contain their id, so the test's two were no longer identical. It rewrites them in format version 3 and asserts equal checksums. With the bug of `496d624` put back, it fails, and the previous test passed. The simulation's old stores get such tables too, and empty files no longer count as identical. |
| The simulator's retry runs (`c967927`) | **No check was weakened.** No oracle, timeout or settling rule changed, and retry runs pass through all of them. They take 5% of the seeds, so those with all kinds of faults fall from 86% to 81%. They send no snapshot reads or pages. The extra random draw gives every seed another run, and each planted bug must still fail one of the first 1,000. |

## Changed after `65a2e82`

A second reader (a model), who had written none of these changes, compared each with its earlier version. The verdicts rest on reading, not on planted bugs.

| Check | Verdict |
|---|---|
| `has_lost_rebuilt_epochs` | **Stricter than before.** It applies only with `has_kept_end`, so the unchanged bound must cover every lost epoch, the vote state must be whole, and the log must be damaged. |
| `DamagedReplicaDoesNotFormAMajority…` | **As strict.** Clearing `discarded_epochs` gives the disk that the test had before. `tail_transfer_test.cc` has the other case. |
| `SendWaitsForABackloggedStoreAndThenNamesIt` | **As strict.** The assertions are the same. All stores are backlogged, since a leader now leaves a backlogged store. |
| `SlowTransferTest` of four times the retention | **As strict** without spare space. With spare space the limit is higher by design, and a new test bounds it. |
| The pin in the admin's fake node | **Stricter.** The command now needs the pin, and a new test withholds it once. |
| `RetryThatAddsAnIdPartitionStoresTheOutcomeThere` | **The old check was wrong** to expect a conflict to copy another send's commit. The changed retry has its own test, which still demands one payment. |
| The libraries' tests of stored rejections, `OpenSslIsNotFreedAtExit`, `StampOrder` | **Stricter.** They assert the stored reason, initialize OpenSSL earlier, and turn an expected failure into an assertion. |
| `AMixedRunRevivesNoRow…`, `ResendIsADuplicateAlthoughAnotherRequest…` | **As strict.** Their setups relied on a merge without free space and on bug 100. The assertions are the same. |
| The simulated network | **No oracle changed.** Lanes share a link's rate, and three more lanes get faults. 40% of the loss faults now delay frames instead of dropping them, and one run in 14 has lasting faults instead of random ones. |

The merge broke these fixtures, whose assertions are unchanged: `Escrow` (its keys have no overlay), `ManyReplicasTest` (its directory had another shard count),
`EpochFormatScenario` (epochs in flight), `AreLocalForTheResendOfAnAbortedSend` (the backlog moves the leader), and the promise check's wrong `shard_count`, which exceeded the memory budget.

## Changed from `fabc009` to `f21ade6`

The reader (a model) had written none of these changes.

| Check | Verdict |
|---|---|
| `MemoryPlanTest.BudgetLimitsTheReplicas…` (`9752a6c`) | **The old check was wrong** to refuse clusters that `2334fa5` ran. But the new one was **looser**: it checks only a number, and nothing checked that the storage obeys it. `ManyReplicasTest.ReplicasBeyondTheLimitDoNotEnlargeTheWriteBuffers` now does, and fails without the limit. No test measures the memory of a node with more replicas than that. |
| `ManyStreamsThatDoNotReadSmallResults` (`a4cb61d`) | **Stricter:** twice the streams and five times the batches, under the same limit. It peaks at 141 MiB, and at 416 MiB without the fix. So it also replaces `unread_streams_memory.py`. |
| The removal of `bulk_load_exceeds_budget.py` (`d5c7c24`) | **Looser, and restored.** Its replacement is a scenario that measures no memory. `SustainedLoadMemoryTest.BulkLoadOfSmallRows` runs such a load on real processes. It peaks at 198 MiB, and at 325 MiB without the fix. |
| The removal of `returning_site_displaces_healthy_clients.py` (`d5c7c24`) | **Looser, and restored.** Its replacement passed without the fix; see [bug 53](../bugs/53-takeover-displaces-home-clients.md). |
| `append_exceeds_budget.py` accepts a rejection (`3e42e87`) | **Looser.** If all three transactions are rejected, it reports that the budget holds. That is harmless while it is expected to fail, but a test of a fix must demand a commit. |
| `AppendMemoryTest`, `SmallUnsyncedEpochs` (`2e69862`), `FairQueueTest` (`bc5ad94`) | **As strict.** They add tests and share code. The other fixtures keep their budget of 256 MiB. |
| The tests of slow links (`0c194da`) | **One as strict, one restored.** The upload must now complete on its first node, since the second answers `UNKNOWN`. The test of probes now sends while it waits, so nothing covered that commit's own fix for idle clients. `test_connections_of_probes_are_closed_while_the_client_is_idle` now does, and fails without it. |

## The fault runs (K65)

`tideline chaos` and the promise check no longer replace a corrupted disk: the node has to repair it. Both now damage or truncate the end of a log, restore
single files and directories, and put another node's files in place. They do so after only the faulty copy and one other have confirmed writes, crash both, and start the intact one last.
Both also clear the local witnesses, as a reboot does.

The first version of the promise check's faults lost nothing on `2334fa5`: the other sites had witnessed the lost frames. With the pair cut off together, and the log truncated to a point
after that cut, `2334fa5` forgot three confirmed writes in two faults.

`chaos` also leaves a damaged table undetected while another site loses its disk, the sequence that K65 had removed. That needs the fix of
[bug 68](../bugs/68-damaged-replica-ahead.md). It compares the replicas, which finds such damage, only if all three stores of a shard could otherwise be lost. A build that damaged only
tables, and never compared, passed three runs of 240 s with 13 damaged tables and 12 wiped disks. The promise check still compares the replicas right after its one corruption.

## Loosened before `2334fa5`

| Item | Verdict |
|---|---|
| K6: the model accepts that damage removes a recovery's mark | **Narrowed, and covered by the voting rule.** The excuse held after any damage to the log while the mark was set; now only if no batch has followed the mark. The storage alone cannot notice the loss of its newest segment. The local witness then disagrees or is gone, so the replica is unverified and asks both peers. |
| K8: no simulation has both the real protocol and the real store, and no test cuts the power of a real disk | **Open.** `tideline chaos` and the promise check run both under disk faults (K65). The other gap is **closed**: the simulator restores a disk also if no witness has seen later writes. |
| K17: a read below the checkpoint returns a replaced epoch | **The check was wrong.** After a loss of batches the log cannot know that they replaced an epoch, and its port leaves the comparison of terms to the reader. The excuse covers only indexes up to that recovery's checkpoint. The loss that followed from such epochs was [bug 3](../bugs/03-rebuilt-shard-drops-epochs.md), which is fixed. |
| K57: `RollingRestartAbortsNothing` fails on a loaded machine | **Not reproduced** with CPU load: 9 of 9 runs passed on five cores that also ran five simulations. Heavy disk writes were not tried again, and the test [now runs alone](../bugs/k63-tests-on-a-starved-machine.md). K56 and K58 are in `../bugs/suspected-memory-bugs.md`. |
| K59: `check_lost_majorities` | **The old check was wrong**, since a second partition stores an outcome too. The new one demands more of every request that is first sent during the fault, and the fault sends such requests. It passes. |
| K60: the storage simulation | The sanitizer run is **restored** to 150 seeds with the coverage check, which takes five minutes of CPU time. K6 and K17 are above. A directory without an intact `identity` is refused by design, since it may be another node's. The three undetected changes of the storage are **not tried again**; `storage-simulation.md` says why each is probably harmless. |
| K61: `check_withdrawals`, `check_hot_reads` | The first **was wrong**: a provisional answer precedes the other shards' check of the id. `check_stable_outcomes` still forbids an id conflict for an id's original operations, and `check_id_conflicts` demands the stored outcome. The second is **unchanged**, and detects only a hang; a bound in seconds would be a timed test. Slow reads of hot accounts are bug 54. |
| K62: what the promise check does not cover | **Partly closed**: reboots, and lost ends of logs, which is what unsynced pages amount to. Clock errors, failed syncs, pins and the libraries have tests only in other suites. The limits of the history checker are unchanged; it reports inconclusive searches, and had none in the fault runs above. |
| K64: skipped under sanitizers | **Left.** A sanitizer's own memory would fail any budget, and those tests run in `make test`. The two suppressions name gRPC's own code, which is not instrumented. Only the coverage-guided fuzzer turns off leak detection; the mutation runs keep it under `make test-asan`. |
| K66: the simulator's conditions | The waiver is **gone** (`voting-rule.md`). The pause of the clocks and the unconditional request to return home are below. |
| K67: 40 ms instead of 16 ms | **Not restored.** The delay is exactly 40 ms, the interval of parity that `docs/network.md` states, against a round trip of 200 ms. The two probes of `limits.py` had been tightened again (`promise-check.md`). **Still no test** installs the package, runs its unit or uses a real cgroup, as `docs/guarantees.md` says of the first two. |

## The conditions of K66, after the fixes of bugs 38 and 62

The unconditional request to return home stays. Without it seeds 1 to 1,000 passed, but a shard may still be in a requested move away from its home, which is no defect.

The pause of the clocks no longer hides a follower that catches up only with an idle log. With running clocks, 9 of the first 1,000 seeds of `8491697` had not recovered
within 60 s. The cause was the simulated log, which kept no epochs for a follower that receives a snapshot, so each snapshot needed the next. It now keeps them for 30 s after each
chunk or read, as the real log does. Every run must then catch up and return its leaders home with running clocks (`wait_until_caught_up`). The pause remains only for comparing the replicas at one index.

| Seeds 1 to 1,000 with the new check | Failures |
|---|---|
| The log keeps nothing for followers | 15, among them seven of those nine |
| The log keeps their epochs | 0 |

The log keeps them only once the faults and the load have ended. So each seed has the same faults and snapshots as before. A catch-up under load is left to `RetainedLog` and `SlowTransferTest`.

## The testers' original scripts, after the merge of the fixes

Of 124 scripts, 117 exited with 0. One of them needed a second run, because another cluster had taken the port of its stopped node. The history tests were not run.

| Script | Reason |
|---|---|
| `k11_reordered_retry_of_old_id`, `k12_transact_reports_other_request`, `k43_largest_transactions_memory`, `k4_restore_of_running_copies` | Known issues 18, 24, 58 and 61. |
| `late_site_after_restore` | Its setup fails: the restored sites elect no leader while one site is absent. The manual asks to restore every directory before any node starts. `DiskFaultTest.WaivedSiteThatMissedARestoreErasesNoLaterCommit` is its variant with `waive-site`. A reader (a model) agreed that the setup cannot pass, and asked for the script's pauses, credits and reads, which the test now has. |
| `election_storm`, `write_buffer_deadlock` | A new limit on the replicas of a budget refused their clusters, which `2334fa5` had run. The limit is removed. |

## Documents

| Item | Verdict |
|---|---|
| The 24 contradictions within the manual, and with the project's goals | **Corrected,** by reading, most of them in `665d0c5`. Three remain as stated limits: a confirmation takes a wide-area round trip, a cross-shard transaction holds its locks for one, and the libraries report an abort under a caller's id as unknown. |
| K16 | **Corrected** earlier: the README says that a provisional answer can end as a rejection or an id conflict without any failure. |
| K52 | **Labelled** earlier: each figure names its commit. `zipf` and `fees` were not measured again. |
| K55 | The release calls itself 0.2.0. The `.proto` still has no `go_package`, since the project has no Go module; `docs/api.md` names the option that replaces it. No Go stubs were generated to try it. |

## Changed after `f21ade6`

Testers (models) who had written none of these changes judged them by reading.

| Check | Verdict |
|---|---|
| Three setups in `RequestIdScope`, the checker's shadow groups, the fake nodes, the reproductions of bugs 103 and 104 | **As strict.** |
| `AreNeverConfirmedWithTheResultsOfAnEarlierSend` | **Narrower, and restored.** Its setup stood for an id of an old release, but had come to leave a shadow row. It now writes the row of `496d624` to the stores, and resends without an `id_partition`. The narrower case stays as a second test. |
| `ReadPacerTest`, `ManyReplicasTest`, the tests of the outbox and of checkpoints | **As strict.** |
| `AppendsBeyondTheLimitOfTheNodeAreRejected` | **Reversed on purpose** by bug 130. `ShardsOfOneHome` keeps the rejection. |
| The tests of bug 122 | **Justified,** but they no longer bound the space that a catch-up consumes. `LargeBacklogLeavesRoomForACompaction` does again. |
| Two tests of bug 69, which now use `kFull` | **As strict,** but the random simulation no longer stopped an idle clock. It now draws that level too. |
| `GarbageSpaceTest` | **Slightly weaker, and restored.** Both tests limit the free space to half of the reserve. They also set the low-disk state, since the server's `DiskSpaceMonitor` derives it, and the storage no longer does. They do not cover that call of the monitor. |
| `replace_refused_backups` in the simulator | **No check is weaker.** It does not assert the refusal, which a scenario does. |

## The simulator's second restore

Seed 6064266 of `27dc355` was the one failure in 100,000. A trace of the witnesses' marks showed:

| Time | Event |
|---|---|
| 4.55 s | Node 0 gets a backup that lacks its second start, but no log write. So its replicas stay verified. Node 1 is then cut off. |
| 5.58 s | Node 2 marks node 0 as rolled back. It clears that mark only once it has links to both. |
| 5.64 s | Node 0 starts its workers, and `is_recovered` holds at once, although it has not reached node 1. |
| 5.65 s | Node 1 gets a backup too. |
| 6.69 s | Node 2 finds the second rollback, and stays out. A power loss then leaves node 0 waiting for it too. |

The first guess was that the simulator was wrong, since the restores overlap, and it was made to delay the second one. But the system was: node 0 stayed verified against a witness's objection, which is
[bug 117](../bugs/117-local-witness-of-earlier-address.md). With that fix the seed passes, so **the delay is removed again**. `DiskFaults.SecondRestoreWaitsUntilTheFirstSiteHasReachedBothOtherCopies` has the sequence.

Waiting until every mark is cleared was rejected, because it would hide [bug 160](../bugs/160-successive-restores.md).

## Caveats that were added after a failure

| Caveat | Verdict |
|---|---|
| K2, K3: damage during another copy's rebuild | See bugs [16](../bugs/16-small-damage-stops-shard.md) and [68](../bugs/68-damaged-replica-ahead.md). The caveat is narrower, and the rest is the README's limit of two lost copies. |
| K5: a restore that no witness notices; K23: a restart waits for a witness | See bugs [11](../bugs/11-restored-disk-without-witness.md) and [39](../bugs/39-restart-waits-for-witness.md). A reboot beside a site that is down now waits, as the README says. |
| K9: a retry with another payer | See [bug 17](../bugs/17-retry-with-other-payer.md). The rest is **open** as known issues 18 and 100. |
| K43: the memory budget | **Open** as known issue 58. |
| K44: interactive transactions starve | See [bug 54](../bugs/54-starvation-and-convoys.md). |
| K16, K29, K49 | **They stay.** See above, `../bugs/suspected-client-bugs.md` and `../bugs/suspected-bugs.md`. |

## Changed from `b154f4f5` to `8d3360ce`

A second reader (a model), who had written none of these changes, compared each with its earlier version. The simulator's checks are not covered here.

| Check | Verdict |
|---|---|
| `MembershipTest`: drains before `remove-node`, and two waits for health | **As strict.** The removal of a node that is down now also moves its copies. The restart of all nodes is stricter: one has an empty disk and no peer. |
| The three bounds on the log's size | **As strict.** They add `log_catch_up_bytes`, so they still bound all epochs on disk. |
| `test_archiver_fails_if_it_stops_before_its_first_base`, the unreadable archive of the feed | **Stricter,** by the exit status and by a second path. |
| `TwoBusyWorkersDivideTheCoresAndOneThreadHasAll` | **Stricter:** one sample instead of any. It passed 600 of 600 runs at a load average of 250 on 32 cores. |
| `NoCopyReadsAChunkWhileItsPoolIsFull`, `CatchUpWithSlowSnapshot` | **As strict.** The first covers both sources. The second asserts the partial snapshot for which its chunks became smaller. |
| `OrdinarySignalsDoNotStopANode`, `RandomFaultsLeaveValidHistory`, `check_planted_bug.sh` | **As strict or stricter.** SIGHUP has a new meaning, the faults now meet repairs, and a seed must pass without its bug. |

Three losses from the [review of incarnations](membership-review.md#replaced-tests) were still open:

| Check | Now |
|---|---|
| No fuzzing of the released formats | **Restored and extended.** `legacy_table`, `legacy_manifest`, `legacy_segment` and `legacy_epochs` mutate the files of the three releases behind valid checksums. 2,000 inputs each found no crash. |
| `check_reboots` | **Restored.** A node that waits after a reboot must answer `Describe`. |
| Two cases of `ProvisionalResults` | **Still weaker than in `d5f339d`,** because [the behaviour was given up](request-id-rule.md#what-was-given-up). They had no test at all. Two tests now require the right results within one round trip: 150 ms, against the former bound of 10 ms. |

## The simulator after moves and splits

The reader (a model) had written none of these changes. `SplitChecks` shows that the tightened checks can fail.

| Check | Verdict |
|---|---|
| Progress under lasting faults was not checked in seeds that move or split | **Restored, and stricter.** The topology stops changing, and moves in progress continue. A shard must progress if two connected copies hold slots in every membership that may apply, and then must do so wherever it moves. The leader must also apply the epochs. A child that no copy has forked is exempt only while a link is cut, because a split waits for the other shards of its open transactions. This found [five defects](../bugs/moves-under-lasting-cuts.md). |
| Any replica of a child without epochs could be deleted without a release | **Too loose:** that included a fork with all its inherited rows, and children that had not moved were not checked at all. Only a fork may now replace a replica without a release, and only one that has synced no epoch. |
| A confirmed request id could be on any shard of its bucket | **Too loose.** It must be on the partition's owner or an ancestor. Unless the send is a duplicate, that excludes a parent which had forked the child before the submission. |
| A store could use the partitions of all its descendants | **Too loose.** That ends with its first checkpoint that has the `Split`, and the same checkpoint must show that no earlier write has a later clock. |
| A fresh read did not have to wait for a child without a durable epoch | **Too loose.** It must wait for every child that was forked before the submission. The parent's leader answers for the others. |
| A backup from before a join is an empty disk | **Right.** It changes a fault, not a check: the simulator had given such nodes a directory of `init`, which never runs on them. |
| A release may precede the end of the deleted log (`e6130ebe`) | **Right.** The log must end before the next membership, and the bound must cover both. |

Five of the next 7,000 seeds or so failed because the simulator left the fault model. Both corrections relax it. A second reader (a model) agreed with them.

| Seeds of `707b8452` | Cause | Correction |
|---|---|---|
| 51000997, 51003404, 51006087, 51006326 | A restored node counted as recovered before it had created its replica of a child. A second site was then restored, and the child rightly elected no leader. `status` is not healthy while a node lacks such a replica. | The fault lasts while a copy of a child has its mark of a loss. |
| 51001378 | Two of five sites had been removed, so two wrong clocks were a majority. The monitor still demanded three. | It uses the lowest number of sites with an active node. |
