# Bug 238: consumers that catch up take an archiver to 4 GiB

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** Sixteen consumers, 400 MiB behind on 20 shards, took an archiver from 57 to 3,437 MiB. The manual says 1 GiB.

**Cause.** Each stream kept a whole log object for each shard, and a second of decoded transactions, outside its limit. Each also had up to 64 threads, whose heaps kept what other threads had freed.

**Fix.** The streams share a cache of objects, a limit on undecoded epochs and one on loading objects. A shard pauses by the bytes that it has decoded, not by time. Later streams get fewer threads, and these release their free memory.
See [the decision](../decisions/feed-at-full-size.md).

**Test.** `test_consumers_that_catch_up_stay_within_the_memory_of_the_feed` in `tests/archive/test_feed_catch_up.py`, `tests/archive/feed_limits_test.cc`.

**Cost.** If the current objects of all lagging streams exceed the cache of 192 MiB, they are read several times. While a shard is down, the unordered feed stops after 192 MiB instead of 512 MiB.
The limits are not strict: each shard of each stream can exceed its share by one epoch.
