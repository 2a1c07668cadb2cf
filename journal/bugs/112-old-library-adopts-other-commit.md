# Bug 112: the `transact` of 2334fa5 reported another payer's commit on new nodes

**Found by** an independent tester (a model) of the fixes.

**Symptom.** Bob's call with the id 7 met Alice's commit at the shop, and returned committed. No money moved.

**Cause.** That library takes the outcome of any conflict for its own. Its nodes checked only `id_partition`, but the new ones check every touched partition.

**Fix.** If a send starts with a library's guard item, an outcome that `id_partition` does not store comes within a second conflict. The old library then reports the conflict, and the new ones unwrap it.

**Test.** `RequestIdScope.InteractiveTransactionGetsAnOutcomeOutsideItsIdPartitionInASecondConflict`. **Cost.** The old library has no `stored_result` for such a conflict.
