# Bug 103: `transact` reports another payer's rejection, and its repeat commits

**Found by** an independent tester (a model) of request ids.

**Symptom.** Alice's request 7 was rejected. Bob's request 7 paid her from his card, and returned her rejection. After a deposit its repeat paid from his balance, and committed.

**Cause.** It came with the fix of [bug 100](100-retry-starts-in-new-id-partition.md), which stays because that bug paid twice. A commit that does not debit its `id_partition` finds the rows of other payers. The libraries turn every conflict with a rejection into that rejection, although `id_partition` stores nothing.

**Fix.** An id conflict names the partition of its row ([bug 106](106-conflict-names-wrong-partition.md)). The libraries take a stored outcome for the call's own only if that is `id_partition`.
Anything else stays an id conflict, and its marker ([bug 105](105-second-retry-with-same-id-partition-pays-twice.md)) makes the repeat one too.

Rejected: a look-up in `id_partition` after each conflict. It costs every repeat a confirmation.

**Tests.** `test_rejection_of_another_payer_is_a_conflict_also_for_the_repeat` and `InteractiveIdTest.OutcomesOutsideTheIdPartitionAreConflicts`.

**Cost.** Bob needs a new id. His call does not name its payer, so no node can tell it from a retry of Alice's request.
