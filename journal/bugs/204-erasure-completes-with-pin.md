# An erasure completed while an earlier pin had the value

**Found by** an independent tester, which was a model. After `erase --wait`, a page of an earlier snapshot returned the value, and a table on each replica had it.

**Cause.** A purge waited only for the store's replaced tables. A pin of rows in the write buffer holds none of those: it keeps the buffer, or writes tables of its own.

**Fix.** Each pin, sealed or not, and each of its files registers in `PurgeBlockers`, with the purge that its checkpoint had. It blocks all later purges. A pin that starts after the purge's checkpoint does not block it.

**Test.** `ExpiryTest.PurgeWaitsForAnEarlierPinOfBufferedRowsButNotForALaterOne`.

**Cost.** A lock for each new pin. An erasure stays "in progress" for as long as a client renews an earlier pin, as the manual says.
