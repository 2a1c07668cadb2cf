# Checks that were changed for 0.4.0

A wrong check may only be replaced by one as strict. These are the verdicts of a second reader, a model that wrote none of the changes. It then wrote the two corrections, which have had no second reader.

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
- `NodeThatMissedAnAdditionLearnsOfItFromTheNewNodeAlone` now reloads the cluster file. Recovery with an outdated file is lost, and has no expected failure.
- `PurgeLeavesNoNameOfAPlainItemAndStillProtectsIt` expects four bytes instead of one, so a short name survives whole.

## `LocalClusterTest.RecoversFromEachDiskFault`

It kills one node four times, and waits 120 s for its shard to return. Since the fix of bug 226 fast restarts count too, so the documented probation after the fourth failure is 120 s, and the test timed
out in one of three runs. It now sets `leader_probation` to 1 s, as the system fixture does. This change has had no second reader.
