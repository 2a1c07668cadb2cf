# Bug 163: a retry for another order debited the same wallet twice

**Found by** an independent tester (a model) of 0.2.0.

**Symptom.** A payment began with a check of its order, and named the order as `id_partition`. Its retry had the same id, wallet and shop, but a new order. Both committed.

**Cause.** With `id_partition`, the written partitions got only shadow rows, which sends with an `id_partition` never read.

**Fix.** [Ids are global unless the caller declares otherwise](../decisions/request-id-rule.md), and a global id is stored in every written partition. That also fixes what remained of
[bug 100](100-retry-starts-in-new-id-partition.md): the two histories that no node could tell apart now differ in `id_scope`.

**Tests.** `RequestIdScope.RetryForAnotherOrderIsAConflict`, `RequestIdRule`, and the planted bug `infer_id_scope`.

**Cost.** Programs whose ids are unique only per payer get id conflicts until they declare that.
