# An import never ends once its request ids have expired

**Found by** a developer (a model) who listed the outcomes of a batch.

**Symptom.** After the retention of request ids, every repeat failed as expired, and advised a repeat. Deleting the progress file would have applied all rows again.

**Cause.** All ids of an import have the time of its start.

**Fix.** The progress file also records, ahead of the sends, which batches may have been sent. The error names `--renew-ids`, which continues with new ids: it skips the confirmed batches, writes only the absent keys of those that were in flight, and sends the rest as usual. It needs a flag, because a key of a batch in flight that was imported and then deleted looks exactly like one that was never imported, and is written again.

**Test.** `test_import_resumes_after_its_request_ids_have_expired` in `tests/client_cluster/test_import.py`.

**Cost.** One more sync of the progress file for each 256 batches. After a renewal the file has the format 2.
