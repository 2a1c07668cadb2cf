# Bug 128: deletes do not free a full volume while further deletes arrive

**Found by** an independent tester (a model) of recovery, as a remainder of [bug 40](40-deletes-on-full-volume.md).

**Symptom.** Half of the rows on a volume at its reserve were deleted. With one small delete per shard every 3 s, writes were still refused after 500 s. Without those they resumed after 18 s.

**Cause.** A busy store flushes its deletes only every five minutes, and compacts only if its garbage is twice its live rows. Neither rule knew that the disk was low.

**Fix.** While a node refuses writes for disk space, its stores follow the rules of an idle store for both.

**Tests.** `GarbageSpaceTest.BelowTheDiskReserveABusyStoreFlushesItsDeletesAtTheNextReview` and `.BelowTheDiskReserveABusyStoreFreesGarbageLikeAnIdleOne`.

**Cost.** More checkpoints and compactions while the disk is low.
