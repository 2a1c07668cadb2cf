# Bug 100: a retry that added `id_partition` and started in it paid twice

**Found by** an independent tester (a model) of the libraries.

**Symptom.** A payment without `id_partition` was retried with a leading check of the order, and the order as `id_partition`. Both committed.

**Cause.** A send with `id_partition` checked only that and its first partition, so that two payers can use one id at one payee.

## Fix

Every send checks every partition that it touches. It passes over a row only if both requests may be those of payers with their own `id_partition`:

- The row's send had an `id_partition`. The lowest bit of the salt records that. Earlier releases always set the bit, so their rows count as a payer's, and no encoding changes.
- This send may debit its `id_partition` (`find_id_scope`).

A row outside a send's own two partitions ranks below those two. Otherwise the repeat of a `transact` call could get the outcome of a later request with the same id.

Rejected:
- Checking only debited partitions. It misses a retry from another wallet and one that writes with puts. And a buyer who lowers a shop's stock would conflict with the shop's own ids.
- Checking all rows alike. If ids count from 1 per payer, Bob could not pay Alice.
- Storing the id in all written partitions despite `id_partition`. Alice's row in Bob's partition would take the key of Bob's own id, and rows are never replaced.
  [Bug 105](105-second-retry-with-same-id-partition-pays-twice.md) later added rows under another key, against a delayed earlier send.

**Tests.** In `RequestIdScope`: `RetryThatStartsInAnAddedIdPartitionIsAConflict` and `RetryThatChangesItsIdPartitionIsAConflict` fail without the fix.
`PayersWithTheirOwnIdPartitionsPayEachOtherUnderOneId` and `IdPartitionOutranksAnotherRequestInATouchedPartition` hold what it must not change. The checker's workload sends such retries.
`ResendIsADuplicateAlthoughAnotherRequestHasTheIdInOneOfItsPartitions` set up its two requests through this bug, and now commits them in the other order.

**Cost.** A send with `id_partition` reads one more row in each other partition, normally from a Bloom filter. Its stored rejection needs the shards of those partitions.
A payer with `id_partition` conflicts with an earlier payer of the same id without one. The salt has 31 random bits, as before.

**A gap of the fix.** An independent tester (a model) of request ids paid twice with a body that used `asyncio.gather`. The library's own put in `id_partition` counted as a possible debit.
`find_id_scope` now ignores the libraries' items, at no cost. `GuardItemOfALibraryIsNoDebitOfTheIdPartition` shows it.

## What no fix can reach

The first send names the partition `wallet`. The retry debits `card`, starts there and names it. Take a second history, in which `card` belongs to another
payer, who uses the same id for a payment of their own. The nodes receive the same bytes in both histories, and so give the same answer. The first needs a conflict, and
the second a commit, which both releases promise to payers with their own partitions. It makes no difference whether the second send touches `wallet`, since one payer may pay the other.
A put or a computed add in `id_partition` counts as a debit, because that is how an interactive transaction pays.

The same holds for the rows of earlier releases, which do not record whether their send had an `id_partition`.
`tests/reproductions/retry_with_changed_id_partition.py` shows it, and is expected to fail.
