# Snapshot chunks and relayed results had no memory limit

**Found by** an independent tester (a model), by reading.

**Symptom.** Shown only in tests: a leader read a chunk for each shard although its pool for packets was full, and a relay queued every result for a link that took none.

**Cause.** Nothing asked the pool before a chunk was read. A relayed packet was charged to the relay's link, while its sender checked that of the receiver, and the relay checked neither.

**Fix.** `FollowerLink` keeps a request until the pool has room, and charges the chunk while the store reads it. A sender checks both links. A relay drops a packet of over 64 KiB
if its second link has no memory, which the protocol treats like any lost packet.

**Tests.** `SnapshotChunkMemory.LeaderReadsNoChunkWhileThePoolIsFull`, `OutboxTest.RelayedMessagesCountForTheirReceiver` and `RelayDropsOnlyLargePacketsBeyondItsMemory`.

**Cost.** Snapshots of many shards take turns. A large result that a relay drops needs a resend.
