# Bug 56: the resend of a committed transfer was refused while a disk was low

**Found by** an independent tester (a model) of the commit protocol.

**How it showed.** Three of five nodes answered the resend with `ABORTED`, `disk_full`, so its caller could not settle it there.

**Cause.** Only an origin that had the id's row exempted a resend, and the origin is the nearest shard.

**Fix.** The payee's shard now stores the id too (bug 17), but not for ids of earlier releases or with `id_partition`. So an origin that
would refuse a write, and does not have its first partition, starts an attempt that only looks for the id (`DecideRequest::refusal`). The
decider answers with the stored outcome, or aborts.

**Test:** `FullDiskResend.OriginWithoutTheIdAsksTheShardThatStoresIt`.

**Cost.** Such a refusal takes a round trip, and logs a prepare without effects, as a cross-shard read does.
