# A truncated S3 list without a continuation token counts as complete

**Found by** a tester (a model) who read the code against outside specifications.

**Symptom.** On a server with only version 1 of ListObjects, `restore` exited with 0 at the instant of each shard's tenth log object.

**Cause.** An empty token ended the list, whatever `IsTruncated` said.

**Fix.** A truncated list needs a new token, and its keys must ascend from `start-after`. Opening an archive makes one list that fails on a server that ignores `start-after`. Without that, the first version of the fix stopped the archiver after a few objects, and a restore of those few succeeded.

**Test.** `test_a_truncated_list_without_a_token_is_an_error` in `tests/archive/test_s3_errors.py`.

**Cost.** One more request when an archive is opened. Such servers are refused.

**Correction.** The first fix also refused a list without `IsTruncated`, which is optional, and which the mock of bug 234's script omits on the last page. Without it, the token decides.
