# A backup reuses tables that cannot be read

**Found by** a tester (a model) who read the code against outside specifications.

**Symptom.** After a lifecycle rule had moved tables to Glacier, `backup` and `archive status` succeeded, and `restore` failed.

**Cause.** A table was reused if a list had it with the right size.

**Fix.** An upload reads the first byte of each table that it reuses, which also covers tiers that a list does not show. Listed objects in Glacier count as missing. `backup` and `archive status` check the bases of the newest instant against the list of tables (`base_checks.cc`).

**The fix caused a regression,** which a tester (a model) found. A prune began the kept period at the first instant that was readable at that moment. One table of the oldest bases in Glacier made `prune --keep 8760h` delete the intact bases of all shards up to the next backup, so a retrieval no longer helped. The prune now selects the kept objects as if all were readable, and unreadable ones can only make it keep more. The immediate deletion of tables after a purge had the same mistake: it took the tables of a kept base that it could not read for unused.

**Test.** `PruneTest.KeepsTheInstantsOfThePeriodWhoseBaseLacksATable` and `APurgeDeletesNoTableWhileAKeptBaseIsUnreadable`, `test_a_prune_keeps_the_instants_whose_objects_are_offline` and `test_a_backup_writes_unreadable_tables_again` in `tests/archive/test_s3_errors.py`, `CatalogTest.AnOfflineLogObjectIsAGap`.

**Cost.** One small GET for each reused table. `archive status` reads one base of each shard, and lists the tables. While a kept base is unreadable, tables with erased values stay, and every prune fails. They go a day after that base is readable or deleted.
