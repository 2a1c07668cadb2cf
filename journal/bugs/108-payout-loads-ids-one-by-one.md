# Bug 108: a payout to many payers with the same id was always aborted

**Found by** a developer (a model) of request ids, from the code.

**Symptom.** Ids count per payer. A payout touches thousands of partitions that hold the same id of other requests, and their rows are not cached. It ends in a timeout.

**Cause.** The loader stopped its batch at the first row that is present, because that row answered the send. Since [bug 100](100-retry-starts-in-new-id-partition.md) a payer ignores such rows,
so each further one was read alone, with a new evaluation.

**Fix.** The batch continues past a row that the send may ignore.

**Test.** `UncachedRequestIds.PayerIgnoresOtherPayersInTheMaximumNumberOfPartitions`. **Cost.** Some reads after a row that does answer.
