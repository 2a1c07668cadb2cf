# 228: A restart after a copy has moved away loads that copy's whole log

**Found by** an independent tester (a model): a peak of 953 MiB under a budget of 512.

**Cause.** The replay kept every epoch after the shard's checkpoint, which is 0 without a store, until it reached the record that discards them.

**Fix.** The replay only builds the index, and a second pass reads the epochs that remain. Skipping the shards without a store would have missed the same peak in
a replica that was created again or rebuilt, whose checkpoint is low as well.

**Test.** `RecoveryMemoryTest.StartLoadsNoEpochsOfADeletedReplica`, with and without a new replica.

**Cost.** A start reads a second time those segments that have epochs behind a checkpoint. The pacing of checkpoints bounds them.
