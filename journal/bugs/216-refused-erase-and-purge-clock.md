# A refused `erase` had deleted the rows, and any `purge_clock` was accepted

**Found by** an independent tester, which was a model.

**`erase`** learned that its admin lacked `write = [""]` only when it recorded the erasure, after the deletion. It now sends an empty update first, which any node checks in the same way.
The test is `test_erase_without_the_grant_for_all_partitions_deletes_nothing`. It costs one call.

**`purge_clock`** of 2^64-1 was logged, and could never be reached. It hid every later purge, and also every erasure, since requested purges came first. A node now refuses a `purge_clock` or an `erasure_clock` that is over
10 s ahead of its leaders, and erasures come first. Shard 0 also ignores a policy whose version is not the next. The tests are `RetentionServiceTest.RefusesClocksFromTheFuture` and
`RetentionScheduleTest.PurgeClockFromTheFutureDelaysNoErasure`. The cost is that a node without a leader now passes every update to the next node.
