# Checks that were changed for 0.4.0

A wrong check may only be replaced by one as strict. These are the verdicts of a second reader, a model that wrote none of the changes. It then wrote two corrections, which [another reader](#a-further-reader) has checked.

| Change | Verdict |
|---|---|
| The simulator's model of `join` | As strict |
| Its smallest guaranteed share | Fewer inputs, with cause |
| `RetentionWorkload` accepts an expiry in true time | **Looser than its cause required.** Corrected in the simulator, but not in `chaos`. |
| The step of `PlainWriteThatRacesWithThePolicyIsRejectedOrKept` | **Coarser than its cause required.** Corrected. |
| `leader_probation` of 1 s in two fixtures | A change of timing, with cause |

## The simulator's `join` and guaranteed share

The real `join` creates its directory with the function that `init` uses, so its log has no mark of a loss, and it saves the topology. The old model added a disk fault that the fault budget did not count. `DiskFaults` still wipes disks.

`MemoryPlan` gives each replica `leader_bytes / replica_count`, which is never 0. The simulator now draws 256 in place of 0, so seeds keep their other draws. No check or timeout has changed.
Both verdicts come from reading. [The three seeds](../bugs/C2-three-simulator-seeds-fail-a-check-of-progress.md) were not replayed again.

## Expiry in true time

The cause is real: after a corrected jump, stamps almost stand still, so the old check forbade the expiry that [bug 205](../bugs/205-no-expiry-after-clock-jump.md) needs. But the new alternative also applied with correct clocks.
It measures from the first send to the arrival of the answer, so it forgives an early expiry by the latency of both requests.

To measure that, a temporary build gave the cluster shorter retentions of results and history than the checker expected. The table counts the failures among the seeds 1 to 376, of which about a fifth have a retention.

| Check | Correct retention | 10% too short | 30% too short |
|---|---|---|---|
| Stamps only, as in 0.3.0 | 0 | 61 | 69 |
| Stamps or true time | 0 | 17 | 57 |
| **True time only once a wall clock is wrong** | 0 | 61 | Not run |

The simulator now uses the last. The first passed 500 seeds with the correct retention, so random seeds rarely need the alternative. `chaos` keeps the second, since it cannot tell whether an operator has changed a clock.

## The race of a plain write with a policy

A policy now reaches the other shards through shard 0. With the old 20 delays in steps of 5 ms, all writes commit, and the test fails its own check that both outcomes occur. So the range had to grow.
Steps of 20 ms kept the assertions, but could miss a narrow window. The test now has 80 delays in steps of 5 ms, which include all delays of both earlier forms. It passes.

## `leader_probation`

Since [bug 226](../bugs/226-crash-loop-goes-unnoticed.md), fast restarts count as failures, as intended. The system fixture and `TestCluster` wait for the preferred leaders, and so waited out a probation of 30 s or more.
No assertion or timeout has changed, and no test of these fixtures is about the probation. The scenarios `NodeWithFourShards.*Probation*` check it at its default, also for planned restarts.

What is lost: a probation without cause on real processes would now delay these tests by seconds, and go unnoticed. This verdict comes from reading.

## `SaturatedLink.LeadersWithEqualBacklogsGetEqualShares`

It counts two shards' epochs from 2 to 4 s after a crash. The fix of bug 170 shortened the default `arbiter_delay` from 5 to 2 s, which put one shard's change of voters into that window, and the
ratio became 36 to 27. Over twelve random streams it ranged from 0.73 to 1.33 with the new default, and from 0.84 to 1.21 with the old one. The fixture now sets 5 s, so the test has its former
conditions, workload and bound.

A second reader (a model) accepted that, and noted that fairness during a change of voters is untested. It judged three other changes looser than what they replaced, each after a change of the product:

- The feed's test of its timeout: each silent archiver can now add 5 s.
- `NodeThatMissedAnAdditionLearnsOfItFromTheNewNodeAlone` reloaded the cluster file for a while. With the incarnation, it has its original form again.
- `PurgeLeavesNoNameOfAPlainItemAndStillProtectsIt` expects four bytes instead of one, so a short name survives whole.

## `LocalClusterTest.RecoversFromEachDiskFault`

It kills one node four times, and waits 120 s for its shard to return. Since the fix of bug 226 fast restarts count too, so the documented probation after the fourth failure is 120 s, and the test timed
out in one of three runs. It now sets `leader_probation` to 1 s, as the system fixture does.

## A further reader

This reader, also a model, had written none of the following changes. A verdict comes from reading unless it names a run.

### Restored

| Check | Verdict |
|---|---|
| `WaitForCoreLengthensPauseOnlyOfSmallBatches`, from 400 to 600 us (`333b805d`) | **The old check was right,** although it had never passed. It found [bug 380](../bugs/380-client-takes-its-own-delay-for-a-tick.md), which is now fixed. |
| The generators' bound on pending requests, from 200,000 to 250,000 (`b14242ab`) | **The old bound was not wrong.** An arrival beyond it counts as unconfirmed, so it is a limit of the fault runs, and it rose after one had failed. The same commit fixed the library, and that suffices. With 200,000, one `overload` run of `transfers` on six starved cores reached the bound (32,587 dropped). Refusals still ended within 3.5 s (p99), 73 of 6 million arrivals were unknown, and the audit passed. The figures of 0.4.0 were measured with 250,000. |
| `test_resend_with_equal_operands_is_a_duplicate` | **The old check was wrong for Python only,** which cannot see the order of `5 == x`. The new one is stricter about the outcome. But ids from before cluster version 6 still need the order on the wire, so `test_operands_of_a_comparison_keep_their_order` demands it of the other four libraries again. It passes in each. |

### Kept

| Check | Verdict |
|---|---|
| The two corrections of retention (`8b8a69c7`) | **Stricter,** both. True time excuses an expiry only while a simulated wall clock differs from it, and the 80 delays include both earlier sets. |
| `RecoversFromEachDiskFault` | **The old check was wrong:** its timeout equalled the documented probation. The assertions and the timeout are the same. |
| The timeout of `bench operations`, from 10 and 30 s to 120 s | **The old one was wrong.** A closed loop queues 33 payouts at one worker, so it timed the machine. Failures and latencies are still reported. |
| Refused requests end after 3 to 12 s of growth, not at their timeout | **A change of the product,** for [bug 250](../bugs/250-refused-requests-wait-for-seconds.md). The conformance test still demands the exact pace, and a new one the end. `ResendPacerTest` checks that a constant or shrinking backlog waits. Users did lose something: a program that prefers to wait must raise `resend_budget`, as the changelog says. |
| `operator_simulation_test.cc` | **Stricter.** The first test keeps its steps, timeouts and assertions, and residency is now checked in every version. Its workload has other seeds. The operator no longer splits while a shard lacks a leader, as the real command refuses that, but a leader can still fail right after the check. |
| `StartClockTest`, the two conformance tests of the feed's start, `test_feed_starts_at_the_call…` | **As strict.** Their function is gone. The replacements bound the start from both sides, with clocks an hour off. |
| `test_node_with_a_wrong_clock_sends_no_node_time` | **As strict.** It checked a mechanism. `test_feed_start.py` checks the delivered transactions under the same fault. |
| `test_close.py` | **Stricter:** a write that TCP really blocks, instead of a stub, and no thread or task may remain. |
| The two repeats in `test_grants.py` | **Stricter.** The first now revokes the grant that bug 266 made sufficient, and also checks the look-up. |
| `OutageWithCorrectClocksDelaysNoExpiryAfterTheCatchUp`, and 32 samples instead of 16 | **Reversed on purpose** by bug 281, since no node can tell an outage from a corrected clock. The delay is bounded from both sides, and later history and a failover get none. |
| The removal of `append_exceeds_budget.py` | **As strict about memory,** and its replacement demands a commit. But the script's own transaction is now rejected: the fix lowered a limit, with an upgrade step. |
| The fixtures start with 256 MiB instead of 64 | **As strict.** That is the upgrade step. Their data and assertions are the same. |
| Issue 61 is listed as a limit | **No check changed,** and nothing was fixed. Its script still runs, and is expected to fail. |
| `DeletesNoInstantAfter…Jumped`, `test_random_faults.py` | **Stricter.** Both jumps remain. The seeds keep their faults, and add wrong clocks, a failing archive and one more restore. |
| The two tests of the status on S3 | **As strict.** The full check now needs `--full`, and the default must call the instants that it skips unchecked. |
| `test_reports_a_gap_after_the_nodes_have_truncated_their_logs` | **The old setup was wrong:** three seconds of load need not truncate the logs. It now writes until they are gone. The assertions are the same. |
| `ForeignTopologyTest`, `ChangeWithoutAQuorumOfShardZero…`, the second restore with one id | **As strict or stricter.** The former case remains for clusters without an incarnation. The restore is accepted instead of refused, but the first one's tokens, cursors and archive are refused. |
| `RequestIsRepeatedUntilItIsAcknowledged` | **Narrower, and restored.** Version 5 now refuses that request, and the test had dropped the encoding of a split in that version. The test of the refusal has it again. |
| `initialize_cluster_again` in `test_import.py` | **As strict** for clusters of 0.3.0, which it imitates by editing a token. No test covers the unedited file. In one run, a finished import wrote its rows again after a second `init`, as it should. |
| `ResendsOncePerConfirmationAfterRefusalsEnd`, with 2,000 in flight instead of 256 | **A change of the product.** A new test checks each step of the growing exemption, and its return to 256. |
| `test_restore_keeps_the_grants_and_revocations`; `restart.v5.txt` | **As strict.** The error must still name the serial, and the released bytes are unchanged. |
| `NodeWithoutAQuorumIsNotServingUntilItReturns` | **The old setup was wrong** to wait for the homes, which the test does not need. The assertions are the same. |
| `NodesDoNotWaitIfAllAreStoppedTogether` | **Looser by accident, and restored.** A change for clang 14 had given each node its own timeout. |

### Earlier changes without a reader

[The earlier reviews](loosened-checks.md) cover the others.

| Check | Verdict |
|---|---|
| `b745d819`: a disk fault lasts while a child has its mark of a loss; the stamps' limit counts sites with an active node | **Both old checks were wrong.** The fault model ends a fault only when `status` is healthy, and only active sites vote on the time. The second keeps the lowest count of the run, which is right, because stamps never go back. |
| `88645d43`: the simulated store keeps a late, expired row for earlier snapshots | **No check was loosened.** The model was wrong, and a new test shows the same behaviour in the real store. |
| Five planted bugs became scripted | **As strict** for those bugs: a test must still fail with each. It does show that random seeds rarely reach their schedules. |
| `hello_with_many_certificates_stalls_node` | **Stricter.** The old datagram no longer reached the proof. The script allows no unconfirmed write, and demands the refusal. |
| Expected failures of scripts are not strict, and a run without a verdict is skipped | Left at first, because those scripts depend on timing. [The last reader](#the-last-reader) made them strict. |
| The skip in `retention_service_test.cc` | **Right.** It applies only once the minute that it tests is over. |
| 42,500 seeds instead of 100,000; the history checker's limits | A missed target and a documented limit. No check changed. |

## A second disk fault before a child has started

Seed 7100345 wiped one node, and the parent of a split logged `Split` just before it admitted that node again. The simulator then wiped a second site, although the child had no leader yet, so `status` had never been healthy.
The child had two copies with a known loss, and waited, as the fault model says for disk faults at two sites. The simulator now counts a site's fault as over only once its nodes have their replicas of all children.
A second reader (a model) agreed that the old check was wrong, but found the new one too narrow: any later split reopened a finished fault. So the simulator now notes a recovery whenever it injects a fault, and the new rule ends there.

## The size limit of a small budget

The same reader judged the memory tests with 256 MiB, and the size limit in `tests/promises/limits.py`, which now use 4 MiB instead of 8. They were not wrong: bug 58 was closed by lowering two promises for budgets under 512 MiB.
The deleted script `largest_transactions_memory.py` ran for 120 s, and its replacement runs for 5 s. With 4 MiB, that script peaked at 212 of 256 MiB in one run of 91 s.
It also read the changes of `ResendsOncePerConfirmationAfterRefusalsEnd` and `IdentitySelectsTheCertificate`, and found them as strict.

## A test that deleted too few sampled rows

`GarbageSpaceTest.DeletesFreeAVolumeThatHasRoomForOneCompaction` timed out in 11 of 700 runs. It is meant to delete half of a run's sample, but it counted distinct keys, and a sample can have a key several times.
In each failure, 62 to 69% of the draws stayed live. The test now counts draws. Its space, its bound and its timeout are unchanged.

## The last reader

This reader, a model, had written none of these changes. A verdict comes from reading unless it names a run.

| Check | Verdict |
|---|---|
| `GarbageSpaceTest.DeletesFree…` (`4d30a1be`) | **The old setup was wrong, and the new one is as strict.** The first explanation, an output that did not fit, was wrong too. An idle store frees garbage once that exceeds half the live rows by 256 KiB, which is 37% of this run, and the failures had deleted 31 to 38% of the draws. It passed 40 of 40 runs. It also passes with the cause of bug 40 restored, three times the reservation, because a purge now frees one table at a time. `CompactionSpaceTest.ThePartOfACompactionThatFitsRuns` fails then. |
| The setup of `QueuedResultTest` (`5b79426b`) | **As strict.** The fixture builds a node without a server, so it lacked the part that reads the incarnation. No assertion or timeout changed. |
| The simulator's note of a recovery (`cb1fafdd`) | **Stricter than the rule that it corrects.** It is set only when the site has all its children, and each new fault clears it. It is taken only at an injection, so a split between a recovery and the next injection still prolongs the fault until the child exists. That loses a few schedules, and hides no failure. |
| `overwrite_logs`, the token codec, `record_found_archive`, the copy that skips sockets | **As strict.** They change a setup or follow a signature. The other changes of the archive, import and retention tests since then only add cases. |
| `test_restore_keeps_the_grants_and_revocations` | **As strict.** The error names all missing serials, and must include the test's. |
| `AddedNodeMayUseTheFormerAddressOfAMember` | **As strict.** It changes only the client address, which is the one that the added node reuses. |
| Z2, a provisional answer for each attempt | **No promise was lost.** The `.proto` of 0.3.0 already let another answer follow a withdrawal. |
| Z3, disk faults at one site | **No promise was lost.** Both rows for several sites remain. That a rebooted copy needs both other voters was in the page on repair. |
| Z4, an export with the feed | **The sentence is weaker, and the product is the same.** The pages on retention and on grants of 0.3.0 stated both exceptions. |
| Issue 61 as a limit | **Right, and no fix.** The manual of 0.3.0 already said that such copies are no backup. Its script still shows the fault. |
| Expected failures of scripts | **Tightened.** A script that passes is run again, and three passes fail the suite. A stub that always passes was seen to fail it. A run without a verdict is still skipped. |
| The memory tests and the promise check, with 8 MiB again (`a49eb8d8`) | **Stricter.** Every test that 0.3.0 had uses its original sizes, and bug 58 is an expected failure again. Its script showed the fault in three of three runs, within 13 of its 120 s, on a saturated machine. The deleted test of the refusal checked a limit that is gone. |
| `AppendsAtAllSitesCommitUpToTheLimitOfTheBudget` | **Unchanged in size, and below the limits.** It keeps 4 MiB of puts, where 8 are allowed again, because the full size can show bug 58. |
| `FullLimitMemoryTest` | **Deleted.** The same load now runs under half the budget. No test covers 512 MiB, which is the workaround of bug 58. |
| The feed's start after a corrected jump (`e304c125`) | **Stricter.** It keeps both assertions, and adds feeds that span the jump. It waits for another value of the node's time, because that now includes the stamps' lead. |
| The expected failures of bugs 352 and 215 | **Stricter.** Their cases now assert the right answer, and the remainder of 215 has a new one. |
| `RestartedNodeAllowsNothing` | **Stricter.** It is the former expected failure, with all peers stopped too, and demands the denial. |
| `NewNodeTakesNoIncarnationFromAPeer` | **New, and replaces no check.** It demands both that the node serves and that it has another incarnation. |
| `MemoryPlanTest`, the limit on appends | **A change of the product.** The limit is now for a node and not for a home, so its values are three times the old ones. The case of six homes left this test with that division. |
| `TableWithTheContentOfAnOlderOneIsNeverServed`, for a tester's script | **As strict.** It has the same damage, asserts the equal sizes, and demands 120 and then 121, the latter from another copy. It kills the node that the script stopped. |
| The fixture of `FeedClockTest` | **As strict.** It follows a signature. |
| `test_running_client_reads_a_revocation_while_its_files_are_unusable` (`1a237c7e`) | **Wider, but it watches for less time.** It has three defects instead of one, forbids any send to the revoked node, and demands a recovery. The expected failure waited for the call's timeout, and this waits 1 s, so a library that reconnects later would pass. |
