# `status` was healthy while a disk refused payments, and settled while a drain was blocked

**Found** by a tester, a model, who used the product as an operator: `status` exited with 0 while three of five shards refused payments. The blocked drain was found by reading.
The same tester saw `add-node` drop the default prefix of a new site without a word.

**Cause.** A low disk was a warning. A move without a possible target was neither active nor queued, so nothing was left to wait for.

**Fix.** A low disk is a problem on a node with replicas. A blocked move, and a drain that has not ended, are obstacles to `--settled`, which names them. `add-node` prints each prefix that has no effect.

**Tests.** `AdminClientTest.FullDiskIsAProblemIfTheNodeHasReplicas`, which replaces the test of the warning, and `Drain.WithoutSpaceOnAnyTargetIsAnObstacleInTheStatus`.

**Cost.** `status --wait` does not succeed while a disk is low.
