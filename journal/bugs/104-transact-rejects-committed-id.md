# Bug 104: a `transact` retry stores a rejection under a committed id

**Found by** an independent tester (a model) of request ids.

**Symptom.** A payment without `id_partition` emptied a wallet. Its retry named the order, read the wallet and raised. The order then had a rejection, and the wallet the commit. `2334fa5` does the same.

**Cause.** The send that stores the rejection touches only `id_partition`.

**Fix.** That send also touches the partitions that the body read or wrote (`make_id_rejection`). The same send follows an invalid write, and a rejected one without `allow_resend`.

It names its payer, by a delete in `id_partition` that never runs. So it finds the ids of sends without `id_partition`, and ignores those of other payers.
Otherwise a body that reads its payee and raises would get the payee's own commit as a conflict, although both releases let ids count per payer.
A failing retry that changes `id_partition`, or adds one to an id of an earlier release, sends the same bytes as that payer. It is part of [bug 100](100-retry-starts-in-new-id-partition.md).

**Tests.** `test_failed_retry_finds_the_commit_in_a_partition_of_its_body`, `InteractiveIdTest.OutcomesOutsideTheIdPartitionAreConflicts`, and for the payers
`test_exception_is_not_hidden_by_the_equal_id_of_a_payer_that_the_body_reads`.

**Cost.** The stored rejection needs those shards. A failing repeat that touches other partitions gets the stored rejection with `is_from_other_run`, instead of its exception.
Partitions beyond the limits of one transaction are left out; such a body could hardly have committed.

The partition of a read that failed was left out at first, as a tester saw by reading. `RejectedReadTest.StoredRejectionTouchesItsPartition` and its twin in Python cover it.
