# An import never ends once its request ids have expired

**Found by** a developer (a model) who listed the outcomes of a batch.

**Symptom.** After the retention of request ids, every repeat failed as expired, and advised a repeat. Deleting the progress file would have applied all rows again.

**Cause.** All ids of an import have the time of its start.

**Fix.** The progress file also records, ahead of the sends, which batches may have been sent. The error names `--renew-ids`, which continues with new ids: it skips the confirmed batches, writes only the absent keys of those that were in flight, and sends the rest as usual. It needs a flag, because a key of a batch in flight that was imported and then deleted looks exactly like one that was never imported, and is written again.

**Two faults of that fix.** A tester (a model) kept the progress file while the cluster was initialized again with the same id. The import then exited with 0 without all rows.

- After an interrupted run, 1,581 of 2,000 rows existed. The file kept the old confirmed batches for a renewal, and the repeat skipped them, because the interrupted run had committed the last one. A run that starts from the first batch now saves `is_resent` before it sends, and no look-up validates such batches.
- With `--renew-ids`, 0 of 2,000 existed. Only the token was checked, which the new cluster accepts. A renewal now reads the keys of the batches that it skips, and reports absent ones with the status 2. It does not write them, because they may have been deleted on purpose.

**Test.** `test_import_resumes_after_its_request_ids_have_expired`, `test_interrupted_import_skips_no_batch_of_an_earlier_cluster` and `test_renewal_reports_the_rows_that_only_an_earlier_cluster_had` in `tests/client_cluster/test_import.py`.

**Cost.** One more sync of the progress file for each 256 batches. After a renewal or with `is_resent`, the file has the format 2. A renewal reads all confirmed rows, and exits with 2 also if a key was deleted on purpose. It also [compares the values](243-renewal-accepts-other-values.md).
