# Bug 93: `transact` rejected a scan that fitted in every serial order

**Found by** an independent tester (a model) of histories.

**Symptom.** A pointer named whichever of two partitions had at most 10,000 rows, and a writer swapped both facts at once. A body read the pointer and scanned its partition. One call in ten was rejected for good.

**Cause.** The scan failed after one swap, and the pointer was validated after the next. [The earlier fix](transact-rejects-without-serial-order.md) covered only rejected writes.

**Fix.** The checks and the failed read run again as one fresh snapshot read. Only a failure at that read is reported. A strict request would not do: its rejection is ordered where one shard failed, whatever the others hold.

**Tests.** `RejectedReadTest.ScanMustFailInASnapshotInWhichTheEarlierReadsHold`, and its twin in `tests/python/test_rejected_write.py`, fail without the fix.

**Cost.** Such a call needs the leaders of all shards, and is aborted while one is down.
