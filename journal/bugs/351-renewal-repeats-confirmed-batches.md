# Bug 351: `import --renew-ids` writes confirmed rows again

**Found by** an independent tester (a model) of the clients.

**Symptom.** An import failed while some shards had no leader, and confirmed 12,000 of 20,000 rows. Holds among them were captured. After the ids had expired, a renewal brought all 36 back, and they paid twice.

**Cause.** The progress file had only the confirmed prefix of the batches. The batches of all shards are interleaved, so one stalled shard kept that near 0, and the renewal took all later ones for in flight.

**Fix.** The file also lists the later batches that any run has confirmed. A renewal only compares their values.

**Test.** `test_renewal_repeats_no_batch_that_was_confirmed_after_an_unconfirmed_one` in `tests/client_cluster/test_import.py`.

**Cost.** The file grows by a number for each such batch. A killed import still loses the confirmations since its last save, which then count as in flight.
