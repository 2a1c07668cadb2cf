# Bug 27: `status` was healthy before a node had caught up

**Found by** an independent tester (a model) of replication.

**Symptom.** `status --wait` returned while a restarted node lacked 658 epochs with 300 MiB. The next step of the rolling restart
stopped the shard for over 20 s.

**Cause.** A replica counted as behind only beyond 2,000 epochs, whatever their size or age.

**Fix.** `AdminClient::assess_health` judges by progress. It notes each shard's last epoch, and polls until every replica has applied
it. One that has not within 2 s is behind. An applied epoch is synced and durable, so this also covers a slow disk, a slow store and
a shard that does not confirm. With the cluster file, a shard with fewer than three replicas on healthy nodes is a problem too.

Rejected: a limit on the missing bytes, which says nothing without the link's rate; and requiring no lag at all, which never holds
under load.

**Tests.** `AdminClientTest.IsUnhealthyWhileAReplicaLacksOneEpoch`, `AReplicaMayLackEpochsThatFollowTheFirstSample` and
`ReportsAMissingReplica`.

**Cost.** Under load `status` polls for about one round trip between sites, and for 2 s if a replica is behind.
