# A resend that added `id_partition` was confirmed, but did not store the id there

**Found by** two independent testers (models), of histories and of the clients.

**How it showed.** A payment without `id_partition` was resent with the order's partition, as after a new release of the caller. The
answer was `COMMITTED`, and the library named that partition. A look-up there found nothing, and a retry from another wallet with that
`id_partition` paid again.

**Cause.** A send that finds its id writes nothing.

**Fix.** Once such an answer is confirmed, and before the client gets it, the gateway sends a look-up with the verdict to the
`id_partition`'s shard, which stores it if the row is absent (`Gateway::start_id_copy`). If that fails, the send is aborted or unknown.

Rejected:

- Writing the row within the attempt. A participant's prepare has the data writes too, and an open record with the old stamp would move
  the shard's snapshot clock back. The separate write depends on nothing, so its record is never open.
- Checking the written partitions despite `id_partition`. It could then no longer narrow an id's scope.

While the shard's disk is low, the row is left out, because a resend must still get its outcome (bug 56).

**Test:** `RequestIdScope.RetryThatAddsAnIdPartitionStoresTheOutcomeThere`.

**Cost.** A duplicate or a conflict with an `id_partition` other than its first partition takes another round trip, and needs that shard.
The gateway decodes the operations of every write to find the field.
