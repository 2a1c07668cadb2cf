# Archivers that start before the nodes ignore the spooled log of split shards

**Found by** a tester (a model) of the operator's tools.

**Symptom.** After a power failure the archive had a gap of 16 s, although three spools had the epochs.

**Cause.** Without an answer from a node, the archiver had the topology of the cluster file, which lacks the children of splits. The spool queued only the objects of those shards.

**Fix.** The spool queues every log object that it has. The archiver uploads those of a shard that its topology lacks, so it needs no node for that.

**Test.** `SpoolTest.KeepsTheLogOfAShardThatTheTopologyLacks`, and `test_uploads_the_spool_of_a_child_although_no_node_answers` in `tests/archive/test_archiver_faults.py`.

**Cost.** None.
