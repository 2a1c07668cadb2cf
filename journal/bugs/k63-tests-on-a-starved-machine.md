# Tests that failed on a starved machine

## Who found it, and how it showed

A review of the project's records (by a model) listed tests that had failed now and then. Two tests under ThreadSanitizer had had elections while
the host took CPU time away, and `ProcessFaultTest.RollingRestartAbortsNothing` failed beside compilers and heavy disk writes (`../decisions/starved-clients.md`).

To repeat the first, each test ran in a process that got SIGSTOP for 1 s at random intervals.

| Tests of `2334fa5` | Mean time between stops | Failed |
|---|---|---|
| `admin`, `client`, `emulator`, `net` | 0.3 s | 0 of 193 |
| 53 tests of `server` | 0.3 s | 2 |
| `server`, ended early | 0.15 s | 7, among them `AdminTest.StatusAndDescriptionShowTheCluster` and `AdminTest.ServesPrometheusMetrics` |
| The same 53, with the change | 0.3 s | 0 |

## Cause

`TestCluster` runs three nodes in the test's process. After a stall of that process beyond `election_timeout`, each node takes the others for failed. The election is
correct, but these tests are about the API, and assume that each shard stays at its home and that no send is aborted. Repeated stalls also kept the shards from returning home, so the
cluster "did not start".

The rolling restart's promise holds only while the disks and the CPU keep up, and CTest ran it beside tests that write hundreds of MiB.

## Fix

- `TestCluster` sets an `election_timeout` of 10 s. No assertion changed. The one test that needs a failure to be detected,
  `MonitoringTest.NodeWithoutAQuorumIsNotServingUntilItReturns`, keeps the default, as do all tests with separate processes and the simulator.
  Accepting any leader, or repeating a test, was rejected: either would check less.
  That was looser, and now holds only under sanitizers ([../decisions/loosened-checks.md](../decisions/loosened-checks.md)).
- The rolling restart has `RUN_SERIAL`, with its load, limits and assertions unchanged. That makes `make test` longer by the test's own time.
  Load from outside CTest can still fail it.

`MonitoringTest.NodeWithoutAQuorumIsNotServingUntilItReturns` later failed on a saturated machine. Load alone did not repeat that in 28 runs. Stopping the process for 0.6 or 0.9 s, with 50 ms between the stops, did:
its setup waited until every shard was led at its home, and each stall caused elections. It now waits for any leaders. Its assertions on health are unchanged.

## A disk leak that this release does not have

A note on later, unmerged work named a disk leak. There, `VersionSet::commit_version` dropped expired tables from the version that it was given, and marked only those
of the previous version as obsolete, so a table that had just been written and had already expired stayed on disk. Here nothing expires, and
`commit_version` only moves tables between runs. This comes from reading the diff; the storage simulation checks that no table file is leaked.
