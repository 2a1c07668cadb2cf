# While all three copies of a shard move, the archive stands still

**Found by** a tester (a model) of the operator's tools.

**Symptom.** No instant became restorable for 23 to 48 s, until the first new copy was complete. A restart of the leader meanwhile left a permanent gap.

**Cause.** Archivers, backups and the feed read only the desired copies of a shard, which had no data yet.

**Fix.** `list_replicas` also returns the nodes that the shard is leaving, and their archivers keep the shard until the move is complete.

**Test.** `ReplicaClientTest.ListsTheNodesThatAShardIsLeavingAfterItsNewOnes`. A test with processes, whose new nodes were down, also passed without the fix, and was dropped.

**Cost.** During a move, an idle shard is polled on up to six nodes.
