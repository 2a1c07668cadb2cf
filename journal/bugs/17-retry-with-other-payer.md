# Bug 17: a retry from another wallet paid the payee twice

**Found by** a review of `496d624` as a caveat, and reproduced on `2334fa5` by an independent tester (a model).

**How it showed.** A payment was repeated under its id from the payer's other wallet, or with computed amounts and a fee account. Both
sends committed.

**Cause.** An id was stored only in the first operation's partition and in the anchor. Both depend on the form of the retry, and the
payee was neither.

## Fix

Without `id_partition`, every written partition stores the id, and every touched one is checked. A piece derives these rows from its own
operations (`PieceContent::add_operation_rows`), so no message grows by a list of partitions. There are three kinds of row.

| Row | Where | Holds |
|---|---|---|
| Primary | The first partition, and the anchor or `id_partition` | Digest, verdict and results, as before. |
| Secondary | Every other written partition | The verdict, and a digest of 0, which matches no operations. |
| Check only | Partitions that are only read | Nothing. It finds the ids of earlier releases (bug 18). |

No stored encoding changes. These cases were not obvious.

- **Digests.** A digest in every row would send all operations to every shard: 64 times 8 MiB at the limits. An exact resend always
  reaches the first partition, whose match outranks a conflict elsewhere, so the other rows need none.
- **Results.** A copy in every row would be 20,000 times 8 MiB at the limits. The secondary rows get them up to 1 MiB together. Beyond
  that, the leader logs those rows in a second record without results. Rejecting such a transaction would have broken batches that work
  today, and a pointer to the primary row would have needed a new format and another round trip.
- **Rejections.** A debit that fails must ask the payee's shard too. Otherwise a retry from an empty wallet is told `rejected` about a
  payment that was made. The origin still sends the provisional rejection at once.
- **Loads.** The rows were read one at a time, each with a new evaluation. They now load in batches.

Rejected: storing the id in partitions that are only read. Two payers who read one exchange rate would conflict, and nothing can be paid
twice there. So two sends that share only a partition that one of them reads may both commit if they overlap in time.

## Tests

`tests/scenarios/request_id_scope_test.cc`. The checker's workload sends rivals, fences and retries that share one written partition, and
retries that only read one. They catch the planted bugs `ignore_written_partitions` and `ignore_read_partitions`. The promise check races
two payers of one payee.

## Cost

- A transfer stores one more row, and reads one more (normally from a Bloom filter), on the payee's shard. That row is kept forever.
- The final answer of a rejected cross-shard transfer takes the round trip of a committed one, and needs the payee's shard.
- Two payers who use one id at one merchant conflict unless they pass `id_partition`.
