# 326: Each change of shard 0's leader postpones all automatic splits

**Found by** an independent tester (a model). A shard at twice `split_write_rate` was split after 604 s, but not within 650 s if shard 0's leader had restarted meanwhile.

**Cause.** After a split, a shard's rate and size settle for ten minutes and an hour. A new controller did not know when the last split had been, and assumed that it had just happened.

**Fix.** Each node reports how long it has had its number of shards. The controller takes the longest age among the nodes with its topology.

**Test.** `Splitting.NewControllersNeitherPostponeNorHastenASplit`, which never split without the fix.

**Cost.** One field of the load report, from cluster version 6 on. A new controller waits as if the cluster's last split had been that of every shard, and a restart of all nodes starts the wait again.
