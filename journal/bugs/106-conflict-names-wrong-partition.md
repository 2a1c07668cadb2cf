# Bug 106: an id conflict named a partition that does not store the id

**Found by** an independent tester (a model) of the libraries.

**Symptom.** A retry from another wallet conflicted at the payee. `stored_result.id_partition` named the retry's wallet, where a look-up was unknown for ever.

**Cause.** The node did not say where it had found the id, so the libraries repeated the request's own partition.

**Fix.** The verdict of a conflict carries the partition of its row, and `Answer.id_partition` passes it on. It is empty for a marker or a shadow row, which look-ups ignore, and which
do not record where the outcome came from.

**Tests.** `RequestIdRule` looks up what each last conflict names. `InteractiveIdTest.OutcomesOutsideTheIdPartitionAreConflicts` and `test_failed_retry_finds_the_commit_in_a_partition_of_its_body` cover the libraries.

**Cost.** The partition's name in each conflict.
