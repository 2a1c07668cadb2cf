# Bug 356: a backup fails beside a replica that is far behind

**Found by** a run of `archive_backup` on a saturated machine, in which `test_reports_a_gap_after_the_nodes_have_truncated_their_logs` failed. Its output was not kept.
The test passed 14 more runs at a load average above 200. With syncs of 300 ms on one or two nodes, it failed in two ways.

**Symptom.** `backup` exited with "shard 6 lacks the epochs 257 to 315". Or `bench`, with which the test filled the logs, refused the unhealthy cluster.

**Cause.** A backup prefers the replica of the previous base. If that was behind the others' logs, it served an old base, and the log continued after a gap.

**Fix.** A backup takes another base, up to three in all, for a shard whose log has a gap after its base. It also copies at least one epoch after a gap.
The test now writes until every node has deleted its earlier segments, and has the same assertions.

**Test.** `test_replaces_a_base_from_an_isolated_replica_whose_following_epochs_are_gone` in `tests/archive/test_backup.py`.

**Cost.** Such a shard uploads two bases.
