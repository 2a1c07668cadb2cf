# An import never ends once its stored results have expired

**Found by** the tester of the operator's tools (a model).

**Symptom.** Under a retention of results, every repeat of an interrupted import with one conflict failed with "committed, and its results have expired", and advised a repeat.

**Cause.** Only the stored results of a batch told its conflicts, and a batch with a conflict never counted as confirmed, so each repeat sent it again.

**Fix.** The progress file keeps the conflicts of the confirmed batches. A later batch whose results have expired counts as applied, and a plain read finds the keys with other values. Those may have changed after the import, so the message says so, and does not suggest `--overwrite`.

**Test.** `test_import_resumes_after_its_stored_results_have_expired` in `tests/client_cluster/test_import.py`.

**Cost.** A progress file with conflicts has the format 2, which 0.3.0 refuses.
