# Mount points that still have the files of `init`

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** The operator had run `init`, copied a directory to a volume, and mounted that. Without `data/`, all nodes served an empty cluster. Without `data/log` at two sites, the cluster stopped for good. Without a shard's volume at the upgrade, the next start with it discarded the shard.

**Cause.** Such files have the right owner. Only a shard's volume had a mark outside, which earlier releases never wrote.

**Fix.** A log with only its first segment is refused once a record shows a start. A file `used` tells it from a log whose later segments were deleted, which is damage. The upgrade checks a shard's directory against the log also if it has the file `present`.

If the log has all of a shard's epochs, the upgrade has no sign of a missing volume, and needs none: it replays them. It notes the shards that had no checkpoint, and refuses an old manifest that appears there later.

**Test.** `FileIdentityTest.AMountPointWithTheLogOfInitIsRefusedUntilItsLossIsDeclared`, `UpgradeTest.AMountPointWithTheFileOfInitIsRefused`, `.AVolumeThatIsMountedOnlyAfterTheUpgradeIsRefused`.

**Cost.** One more sync at a start. An older copy of a used directory under a mount point still looks like a restore.
