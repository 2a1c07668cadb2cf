# Bug 98: overlapping sends of one id both paid

**Found by** an independent tester (a model) of histories, without any fault.

**Symptom.** A transfer and its reordered retry with another `id_partition` started 25 ms apart at two sites, and both committed. In sequence, the second is a conflict in either order.
In a second form, another request stored the id in a partition that a payment only reads. The payment's identical resend got a conflict, and its first send then committed.

**Cause.** A prepared piece locked only the rows of the id that it stores. Another send could store a row that the piece had found absent, before the decision.

**Fix.** The piece holds a read lock on each row that it only checks (`EffectKind::kReadRequest`, logged with the prepare). Whatever would store such a row waits for it: a commit, a rejection, a shadow row of that partition, or the copy to `id_partition`.
Later readers queue behind that writer.

An exclusive lock would have been simpler, but all payers who use one id at one merchant would then take a round trip each.

**Tests.** `RequestIdLock`. Three of its tests fail without the lock, and `OverlappingPayersStarveNoRequestThatStoresTheirId` without the queue. The tester's script failed in 12 of 12 trials of each form, and now in 0 of 6.

**Cost.** A prepare logs the id once more for each partition that it only reads, or that `id_partition` leaves out. A transfer without `id_partition` logs nothing more.

For 20,000 read partitions and an id of 255 bytes, the leader's peak rose from 149 to 196 MiB. With a second lock on each shadow row, as built first, it was 247.

**A bug of the fix.** An independent tester (a model) got such a transaction refused at every send with a budget of 256 MiB. Its prepare now exceeded twice the request, and so needed room in a pool that the piece's own keys had filled.
Those no longer count against it. `SmallNodeMemoryWithColdCache.WideCrossShardWriteIsNotRefusedForItsOwnKeys` tests that.

**A third form.** A conflict waits for its copy to `id_partition`. If equal operations with another `id_partition` committed there meanwhile, the conflict reported that commit as its stored outcome. Nothing paid twice, but the answer should have been a duplicate.

Sending the operations with the copy would not have been enough, because the row may be the copy of a duplicate, which has no digest. Aborting whenever the two rows differ would repeat for ever, if the first is in the first operation's partition.
But such a row proves that equal operations never execute. A row in any other partition answers only if `id_partition` has none. So the gateway aborts only then, and the resend finds the new row first.
It costs that send one resend. Both tests of `CommitDuringIdConflict` fail without the abort, and `RequestIdRule` would not end if it repeated.
