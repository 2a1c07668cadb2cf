# Bug 18: a reordered retry of an id that 496d624 stored paid twice

**Found by** an independent tester (a model) of upgrades.

**How it showed.** `496d624` committed (a) a payment that listed the credit first, and (b) one that began with a check of a third
partition. After the upgrade, each was retried with the debit first, (b) without its check. Both paid again.

**Cause.** That release stored an id only in the first operation's partition, and the retry looked only in its own first partition and
anchor.

**Fix.** A send without `id_partition` looks in every partition that it touches ([bug 17](17-retry-with-other-payer.md)). That fixes (a),
and (b) if the retry keeps its check. **Test:** `RequestIdScope.RetryFindsAnIdInAnyPartitionThatItTouches`. **Cost:** one read per
partition that is only read.

## What no fix can reach

**A retry that touches no partition with the id**, as (b) without its check.

*For ids of `496d624`, the information is gone.* Its row has a 64-bit digest and the verdict, and names none of the written partitions.
The payer's and the payee's shards stored nothing of the id, and their logs are truncated. Take two pasts. In one, the row in
`sanctions` belongs to a payment from alice to bob. In the other it belongs to a payment from carol to dave with the same id, which that
release documented as an independent request, and alice paid bob under another id. The balances can be equal, and the rows differ only
in the hash of operations that the retry does not supply. Now "alice pays bob" arrives with that id. It must be refused in the first
past and committed in the second, and no rule can tell them apart. A migration that copies all old ids to every shard only picks the other
error: every user whose ids count from 1 per account would be told that new payments had already been made.

*For new ids, it contradicts the project's goals.* Take two sends of one id, one with partitions only in Virginia's shards and one only in Tokyo's,
and cut the network so that each side has the majorities of its own shards. Each send alone must be confirmed, because a failed shard may
delay only the transactions that touch it. Neither side can tell whether the other send exists, so both are confirmed. A cluster-wide
table of ids escapes this only by giving up that premise: with 64 shards, 63 of 64 single-shard writes would become cross-shard ones, four
in five would wait for another region, and one shard that is down would stop a 64th of the writes of all the others.

A caller who wants that trade for a request has it: `id_partition` names the shard that all its sends must ask.
`RequestIdScope.RetryThatTouchesNoPartitionWithTheIdIsAnotherPayment` records the behavior.

**The unkeyed digest of those rows.** A keyed digest needs the operations, which were never stored. Any function of the stored hash gives
two colliding requests the same value. Such a request is reported as a duplicate instead of a conflict, and is not applied.
