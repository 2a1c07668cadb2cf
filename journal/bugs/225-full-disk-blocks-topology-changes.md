# One nearly full disk blocked `add-node`, `drain-node` and all repair

**Found** by a tester, a model: with 50 MiB free on a copy of shard 0, the commands timed out with `disk_full`, and a lost node was not replaced.

**Cause.** The topology's row was exempt only from the first threshold of free space.

**Fix.** No threshold refuses it. It is the only write that can move copies off that disk, and has a few KiB in most clusters. If even that does not fit, the node exits, and the other two copies confirm the change.

**Test.** `TopologyOnFullDisk.ChangeIsConfirmedWhileOtherWritesAreRefused`. The fix costs one comparison for each written operation, as before.
