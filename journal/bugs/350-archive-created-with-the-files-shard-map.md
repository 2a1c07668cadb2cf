# Bug 350: an archive that is created while no node answers gets a wrong shard map

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** After a site had been added, `backup` or the archivers created an archive during an outage. Every tool exited with 0. In the restored cluster 28 of 30 balances were absent, and a resend paid twice.

**Cause.** Without an answer, the topology was that of the cluster file, whose routes then differ from the stored ones. The archive recorded them, so a restore with that file kept the tables on shards that did not own their rows.
The same routes made an archiver refuse its own archive or spool if it started before the nodes.

**Fix.** `Archive` creates its object `cluster`, and compares it, only once a node has given the topology. A spool no longer compares routes.
For archives of 0.3.0, a restore that keeps the tables checks the first and last key of each, and every replayed row. Its error names the way out: another shard count routes every row.

**Test.** `tests/archive/test_shard_map.py`, `SpoolTest.KeepsItsLogIfTheClusterFileHasOtherRoutes`.

**Cost.** A new archive waits for a node. The check of the tables is a sample, so it can miss a wrong map that moves few rows.
