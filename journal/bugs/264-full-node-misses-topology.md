# A node without a free byte kept serving with an old topology

**Found** by a tester, a model: after a split, that node answered reads of the child with `no_replica`, and `status` was healthy.

**Cause.** A node applies a topology only once it has saved it, and a failed save was only logged.

**Fix.** The node exits with the cause, as after any other failed write. Applying a topology without saving it was rejected, since its peers and replicas rely on a version that survives a restart.

**Test.** `TopologyCacheDeathTest.FailedSaveEndsTheProcess`.

**Cost.** Such a node exits at each change of the topology until it has space, and its shards continue with two copies.
