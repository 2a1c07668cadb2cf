# The test of blocked reads had lost its trigger

**Symptom.** `8d3360ce` passed `.ci/run` twice and then failed `make test`, and the kept end of the log did not name the test. `.ci/run` now ends with the failed tests and their output.

**Search.** About 6,000 runs of the real-time tests, on a machine with a load average of 150 to 300, found `NodeOperationTest.LeaderWithBlockedTableReadsHandsOverAndReportsIt` failing. At the highest priority,
which approximates an idle machine, it failed 3 of 10 runs. That it was the failure in CI is likely but not proven.

**Cause.** The test blocks the reads of tables, and reads a balance. That read stayed pending after the handover, and so kept the node impaired for the health check's grace period. Since `c00c508c`, tables of balances are
in memory, and the read no longer reached the disk. The checker's random load still caused a handover, by its scans. But a leader cancels its scans when it steps down, so the node was fit again and got the shard back, after 4, 8
and 16 s. The test passed only if one of the load's point reads blocked during one of those terms.

**Fix.** The test reads a stamped row, whose table is never in memory. In 20 of 20 runs the health check then failed after the first handover. The status and the metrics are awaited instead of sampled once, with the same
expected values, because a stalled log briefly hides the cause.

**Wrong guesses.**

- Slow syncs of the shared disk: only the node with the blocked reads reported `log_stalled`. Awaiting the status alone would have left the failure.
- The tests that had just been added, of moves, splits and repair: none failed.
- Packages that CI installs during the tests, random seeds of the property tests (20,000 cases each passed), and the memory budget (the closest was 227 of 256 MiB).

The test's duration had shown it: 30 to 63 s in passing runs.

## Other failures of that search

| Test | Failed | Cause |
|---|---|---|
| `WholeSiteIsRebuiltFromEmptyDisks` | 1 of 13 | A bug, now fixed: a rebuild was not counted if an arbiter had held the copy's slot. |
| The manual's example in `conformance_java` | 2 of 3 | It ran at the compilers' low priority, and its timeout passed before its first send. Examples now have the normal priority. |
| `RollingRestartAbortsNothing` | 1 of 12 | Not examined: the load average was 300, and its promise needs a CPU that keeps up. Unchanged. |
| `TornLogTailIsDroppedWithoutRebuild` | 1 of 12 | At a load average of 340, the crashed node led again after 61 s, which matches `leader_probation` after three failures, and late workers then used up the timeout of 90 s. Unchanged. |
