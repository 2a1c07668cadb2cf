# After an outage, resends returned erased values and copied them into purged logs

**Found by** an independent tester, which was a model. A shard was paused from just after an erasure until the other nodes had purged. Queued resends then got the value, and logs of the other nodes kept it for good.

**Causes and fixes.**

1. A leader advanced its horizons only at a heartbeat, after the queued sends. A send that finds stored results now compares them with the erasure's deadline itself, and makes its own epoch log the new horizon.
   The first version left the shard's clock behind, so seed 62000756 had an answer whose token preceded that expiry. The send now advances the clock too.
2. A fill of an `id_partition` copied the results whatever its own shard's horizon was. It now omits those that have expired there.
3. Found by reading: a fill just before the expiry has a later stamp than the erasure, so the purge did not wait for its record to be resolved. A purge now waits for all writes up to the moment at which it became due.

**Tests.** `Retention.ResendThatWaitedDuringAPauseGetsNoErasedValue`, `RetentionScheduleTest.FillOmitsResultsThatItsOwnShardHasExpired`, and `test_erasure_under_faults.py`. The third cause has no test of its own.

**Cost.** A comparison for each resend or look-up that finds results. A purge starts one replication later.
