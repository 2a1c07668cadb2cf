# Bug 34: `compare-replicas` under load stopped all commits

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** While a comparison took more than about 20 s, the write buffers filled their budget and nothing committed, even after
the command was interrupted.

**Cause.** Each queued digest held its store's write buffers until it had hashed the whole shard. The command requested all shards at
once, and again after 1, 3, 7... s, so each round held the next buffers.

**Fix.** The applier takes a checkpoint at the digest's epoch, and the store hashes the tables that this flush produces. A digest then
holds no write buffer, however many are requested. It still keeps tables that compactions replace. So the command requests two shards
per node at a time, or as many as make 256 MiB, and none while the status says that a digest is in progress.

Rejected: only limiting the command, which leaves concurrent commands and direct calls; a limit on the node, since replicas would skip
different shards; and copying the buffers, which needs memory outside the budget.

An independent tester (a model) of storage also found that a comparison passed a replica with a damaged Bloom filter, which then could
not send a snapshot: the digest read only pages and indexes. A replica now verifies the checksums of its manifest and of its whole
tables before it reports a digest (`DigestTest.FindsDamageInAnyPartOfATable`).

**Tests.** `DigestTest` in `tests/storage`, the simulated store's contract for `start_digest`, and
`AdminClientTest.RequestsNoDigestWhileOneIsInProgress` and `RequestsDigestsOfTwoLargeShardsAtATime`.

**Cost.** One checkpoint and a second read of the tables per replica and comparison, and a few round trips for each group of shards.
