# An import with a denied row never ends

**Found by** the tester who followed the manual as a new user (a model).

**Symptom.** With `require_site_prefix` and one misspelt partition, most rows were imported. Every repeat exited as unknown, and the corrected file did not match the progress file. A row of unmarked history had the same effect.

**Cause.** Validation knew nothing of the cluster's rules.

**Fix.** A new import first probes the cluster with transactions that change no key. Permissions go by prefix, so one probe of the partitions' first bytes clears an unrestricted caller. For another caller, the import finds the shortest permitted prefix of each row that no known prefix covers. The local cluster file would not do: `--endpoint` has none, and the nodes' copies may differ. Two more probes cover the oldest row of the first 2,000 prefixes of marked and of unmarked history. If a retention rejects another row, or changes during the import, the import must still start anew. A denial during an import says to repeat once the rows are permitted.

**Test.** `test_row_that_the_cluster_denies_is_reported_before_the_first_write` and `test_history_that_would_expire_is_reported_before_the_first_write` in `tests/client_cluster/test_import.py`, and the test of a narrow grant in `tests/server/test_revocation.py`.

**Cost.** One commit before the first batch. A restricted caller reads the file once more, pays two commits for each prefix, and causes some denials in the node's log and metrics.
