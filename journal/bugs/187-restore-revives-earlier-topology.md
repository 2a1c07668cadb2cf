# A restore under the id of an earlier cluster adopts its topology

**Found by** a tester (a model) of the guards.

**Symptom.** After a failback with the original cluster file, the first change of the topology removed three running nodes.

**Cause.** The data keeps a topology for each cluster id, and `restore` refused only the id of the archived cluster.

**Fix.** A restore replaces the topology row of the archived id with a marker, and refuses any id that has a row. Deleting the row would have left the new cluster accepting the earlier one's tokens. Nodes that are restored separately may lack shard 0, but their id is [unique](196-second-restore-accepts-tokens.md).

**Test.** `test_refuses_the_id_of_any_earlier_cluster_with_the_data` in `tests/archive/test_backup.py`.

**Cost.** The refusal comes only once shard 0 is loaded. An earlier cluster that never changed its topology, and that an earlier release restored, has left no row.
