# A cluster below its disk reserve cannot be backed up

**Found by** a tester (a model) of the operator's tools.

**Symptom.** A backup that needed over 15 s for a shard failed with "no open checkpoint".

**Cause.** A node with little space released all open checkpoints, also tables that its store still had. Each retry then began at another replica, with other tables.

**Fix.** The node releases only tables that its store has replaced. An upload that loses one opens up to two more checkpoints of the same replica, and reuses what it has written.

**Test.** `ReplicaExporterSpaceTest.KeepsCurrentTablesWhenTheDiskIsShortOfSpace`.

**Cost.** None.
