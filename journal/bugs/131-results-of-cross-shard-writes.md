# Bug 131: small writes with large results took nodes beyond their budget

**Found by** an independent tester (a model) of the clients.

**How it showed.** 200 transactions that each add 1 on one shard and scan 7 MB on another took a node with 512 MiB to 541 MiB, and 400 took one with 1 GiB to 1,094 MiB.

**Cause.** A write stores its results under its request id. The origin admitted the small request, and the shard that produced the results counted them only until their packet was
acknowledged. The commit record, the decision and the id's row then copied them in no pool, on shards that cannot refuse a decision.

**Fix.** The new pool `write_results` admits such results where they are produced and where they are decided. A participant is charged until the decision, and a decider until
all participants have the commit durably. The excess is aborted as `result_memory`. The first load then peaked at 329 MiB, and 44 requests committed in 25 s instead of 2, on a busy machine.

The first version charged the attempt's origin. An independent tester (a model) of that fix left two such writes waiting for a failed shard, and all writes of the healthy origin with 8 KB of results were
refused. The charge now goes to the shard that is awaited (`SmallWriteResultPool.ResultsThatWaitForAFailedShardRefuseNoWriteBetweenHealthyOnes`).

The leaders' pool was rejected for this: a commit that waits for a failed participant would count as its shard's backlog, and stop that shard's small writes.

**Tests.** `SmallWriteResultPool` in `tests/scenarios/node_memory_test.cc`.

**Cost.** With 512 MiB or less, a node takes part in one write with megabytes of results at a time. A commit of three or more shards that a participant has acknowledged but not made durable
may stay charged to another participant, and get its writes with results over 4 KiB refused. The bound is per producing node, so many nodes that all write to one shard can still concentrate their copies there.
