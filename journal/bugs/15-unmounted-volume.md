# Bug 15: an unmounted shard volume was accepted

**Found by** an independent tester (a model) of the operator's tools. An independent tester (a model) of storage found the second form.

**Symptom.** At the first start after the upgrade from `496d624`, two nodes started without a shard's volume and discarded its epochs, and the shard stopped for good. The same happened without an upgrade if the mount point still had the `present` file that `init` had written.

**Cause.** Version 2 has no directory for a store without a checkpoint, so an empty one was not refused. And `init` refused volumes that were mounted already, so operators had to copy its files onto them.

**Fix.** In version 2, an empty shard directory is refused if the log does not reach back to epoch 1. From version 4 on, `data/shard-N.checkpointed` says outside the volume that the store has a checkpoint. `init` and `rebuild` accept empty mount points.

**Test.** `UpgradeTest.AnUnmountedShardVolumeOfVersionTwoIsRefused`, `FileIdentityTest.AMountPointWithTheFilesOfInitIsRefusedUntilItsLossIsDeclared`, `.InitAndRebuildAcceptVolumesThatAreMountedAlready`.

**Cost.** One more read of a version 2 log if a shard has no directory.
