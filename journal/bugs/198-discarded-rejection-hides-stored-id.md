# 198: A discarded rejection hides a committed request id

**Found by** an independent tester (a model), in a recorded history.

**Symptom.** A retry of a paid order from an empty wallet, with `id_partition` and `discard_rejection`, got `REJECTED` instead of `ID_CONFLICT`.

**Cause.** `Origin::keep_id_checks` skipped the other shards' rows for every such send, to save a round trip in optimistic loops.

**Fix.** Only a failed check of a library's `transact` skips them. The library never reports that rejection, and its next send checks all rows.

**Test.** `StoredId.OutranksADiscardedRejectionOnAnotherShard`.

**Cost.** Other discarded rejections of cross-shard sends take the round trip that stored rejections always took.
