# A paging body's claim got the checked writes of its partition aborted

**Found by** an independent tester (a model) of the transaction core.

**Cause.** A scan claims its whole partition. Any put there counted as a restart of the body, and so each next page extended the claim's limit.

**Fix.** Only a read with the bounds of the claim's first one counts as a restart. **Test.** `AgeClaim.PagingTransactionDoesNotStarveOthersWhileItsPartitionIsWritten`.

**Cost.** A body whose first scan has other bounds in each attempt keeps its claim for three lifetimes only.

That tester's leads, from the code alone, became bugs 109 and 107: a commit on three or more shards lowers its timestamp, so its claims end only when they expire; and
`Gateway::start_id_copy` starts another `send_timeout`.
