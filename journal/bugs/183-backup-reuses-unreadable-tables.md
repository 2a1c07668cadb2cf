# A backup reuses tables that cannot be read

**Found by** a tester (a model) who read the code against outside specifications.

**Symptom.** After a lifecycle rule had moved tables to Glacier, `backup` and `archive status` succeeded, and `restore` failed.

**Cause.** A table was reused if a list had it with the right size.

**Fix.** An upload reads the first byte of each table that it reuses, which also covers tiers that a list does not show. Listed objects in Glacier count as missing. `backup` and `archive status` check the bases of the newest instant against the list of tables (`base_checks.cc`).

**Test.** `test_a_backup_writes_unreadable_tables_again` in `tests/archive/test_s3_errors.py`, `CatalogTest.AnOfflineLogObjectIsAGap`.

**Cost.** One small GET for each reused table. `archive status` reads one base of each shard, and lists the tables.
