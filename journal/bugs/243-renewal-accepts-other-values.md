# `import --renew-ids` reports rows that it never wrote

**Found by** an independent tester (a model).

**Symptom.** A cluster was initialized again and loaded with other values for the same keys. With the progress file of the earlier cluster, `import --overwrite --renew-ids` printed "imported 1000 rows", exited with 0, and wrote nothing.

**Cause.** A renewal read the keys of the batches that it skipped, but checked only that they were present.

**Fix.** It compares the values, with or without `--overwrite`. A row with another value is a conflict: it does not count as imported, the status is 2, and the message names the progress file to delete if the cluster was initialized again. The row is not written, because its value may come from a payment after the import.

**Test.** `test_renewal_reports_skipped_rows_whose_keys_have_other_values` in `tests/client_cluster/test_import.py`.

**Cost.** A renewal also exits with 2 if an imported key was changed on purpose. It reports the saved conflicts of skipped batches as uncertain.
