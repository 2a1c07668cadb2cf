# Bug 134: the disk reserve counts the tables of `496d624` twice

**Found by** an independent tester (a model) of storage.

**Symptom.** After an upgrade, `disk_reserve_bytes` was 1,232 MiB instead of 876. With 1,100 MiB free, puts were refused until all shards were compacted.

**Cause.** The size of a replica was the sum of the runs of all families, and a mixed table is in two. The room that a catch-up leaves for a compaction had the same error. So had the check at a start whether a snapshot fits beside the store of a replica that has lost its log.

**Fix.** All three use `Version::get_table_bytes`, which counts each file once.

**Tests.** `UpgradedStoreSpaceTest.TheSizeOfAStoreCountsAMixedTableOnce`.

**Cost.** None.
