# Bug 132: a node with more replicas than its budget covered refused writes

**Found by** a review (a model) of [an earlier fix](suspected-memory-bugs.md), which had only documented this remainder.

**How it showed.** Beyond 133 replicas at 256 MiB, one small write on each shard exceeded the write buffers. Most writes then caused a checkpoint, and some were refused as `store_backlog`.

**Cause.** The first row of a buffer took a block of 64 KiB for each tree, and another for each index.

**Fix.** A tree's first five extents double from 1 KiB, and an index starts with 1 KiB. Both come from the heap, and continue in pooled blocks. A replica with one transaction has 4 KiB instead of 256.

**Test.** `ManyReplicasTest.ReplicasBeyondTheEnlargedBuffersCauseNoCheckpoint`.

**Cost.** Five more allocations for each tree between two checkpoints, and up to six more rehashes of a small index. Not measured.
