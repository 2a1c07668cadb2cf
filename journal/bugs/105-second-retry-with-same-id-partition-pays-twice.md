# Bug 105: a second retry with the same `id_partition` pays twice

**Found by** an independent tester (a model) of request ids.

**Symptom.** A retry added `id_partition`, started there and got an id conflict. A second one kept both, used other accounts and committed.

**Cause.** The gateway stores no marker of a conflict if `id_partition` is the first partition. Since the fix of [bug 100](100-retry-starts-in-new-id-partition.md), such a send can conflict on the row of another partition. That file also describes the delayed first send.

**Fix.** [The rule](../decisions/request-id-rule.md) now covers every send. The gateway goes to `id_partition` after each conflict whose row is elsewhere. It had the same gap in three more cases:

- A send that debits `id_partition` left no marker even if the row's send had no `id_partition`, and so was no other payer's.
- A low disk left the row out. It is now stored as that of a delete is, and an exhausted disk aborts the send.
- A conflict reported the row of its first partition, even if `id_partition` had another outcome.

The delayed first send finds a shadow row, which the retry leaves in each written partition under another key. A row under the id itself would take the key of that partition's own payer.

**Tests.** `RequestIdRule`, and in `RequestIdScope`: `DelayedFirstSendFindsARetryThatHasAddedAnIdPartition` and `ConflictNeedsDiskSpaceForItsMarker`. The checker's workload and the promise check race such sends.
Three scenarios set up their state through this bug, and now reach it otherwise: `ResendIsADuplicateAlthoughAnotherRequestHasTheIdInOneOfItsPartitions`,
`IdPartitionOutranksAnotherRequestInATouchedPartition` and `ProvisionalResults.AreNeverConfirmedWithTheResultsOfAnEarlierSend`.

**Cost.** A send without `id_partition` reads one more row in each partition, normally from a Bloom filter; the effect on throughput is not measured. One with it stores a row in each other written partition,
as a send without it does. A payer without `id_partition` conflicts with an earlier payer of the same id who has one, as it did in the other order.
A conflict outside `id_partition` takes one more confirmation.
