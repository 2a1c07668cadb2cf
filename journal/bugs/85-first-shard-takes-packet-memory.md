# Bug 85: a backlog of one shard stopped a later shard of the same worker

**Found by** the simulator, in one of about 10,000 new seeds with lasting link faults.

**Symptom.** A shard with a leader and a connected follower replicated nothing for 30 s, while the other shards of that worker did.

**Cause.** An epoch beyond its replica's guaranteed bytes needs room in the node's pool for packets. A worker advanced its replicas in the order of their
shards, so an earlier one with a backlog took all that was freed. With the real limits it needs large epochs and a saturated link; it was not tried on real processes.

**Fix.** The order rotates at each pass.

**Test.** `SaturatedLink.BacklogOfOneShardDoesNotStarveALaterShardOfItsWorker` fails without it.

**Cost.** None seen.

The same seeds showed a gap of the simulator. One in 1,200 restored a backup from before a node's first start, which [the node refuses](mount-point-with-files-of-init.md), and then
waited for that node. The run now gives it an empty disk, as the manual says. The fault and all checks are unchanged.
