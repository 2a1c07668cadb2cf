# Mount points that still have the files of `init`

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** The operator had run `init`, copied a directory to a volume, and mounted that. Without `data/`, all nodes served an empty cluster. Without `data/log` at two sites, the cluster stopped for good. Without a shard's volume at the upgrade, the next start with it discarded the shard.

**Cause.** Such files have the right owner. Only a shard's volume had a mark outside, which earlier releases never wrote.

**Fix.** A log with only its first segment is refused once a record shows a start. A file `used` tells it from a log whose later segments were deleted, which is damage. The upgrade checks a shard's directory against the log also if it has the file `present`.

If the log has all of a shard's epochs, the upgrade has no sign of a missing volume, and needs none: it replays them. It notes the shards that had no checkpoint, and refuses an old manifest that appears there later.

**Test.** `FileIdentityTest.AMountPointWithTheLogOfInitIsRefusedUntilItsLossIsDeclared`, `UpgradeTest.AMountPointWithTheFileOfInitIsRefused`, `.AVolumeThatIsMountedOnlyAfterTheUpgradeIsRefused`.

**Cost.** One more sync at a start.

## An older copy under the mount point

Found by a developer (a model), by reading. An operator who moves a used directory to a volume may leave its files behind. Without the volume, the node took them for a restore. A start now
marks each mount point with a file beside it, and refuses a marked directory that is none. Moving files off a volume therefore needs one `rebuild`.
`FileIdentityTest.AMountPointWithAnOlderCopyIsRefusedUntilItsLossIsDeclared` shows it.

## The whole data directory

An independent tester (a model) of recovery mounted the volume at `data_directory` itself, so nothing outside it has a mark. Two nodes started on the files of `init` and registered a new
start. That made their intact volumes stale, and their shared shards recovered for ever. A node on such a disk now exits before it registers, as soon as one witness has seen it run.
`DiskVerification.DisksFromBeforeTheFirstStartAreRefusedAndLeaveTheRealOnesIntact` shows it.

The cost is that one node with files of an earlier cluster keeps the nodes of a new one from starting; the message names it. If all nodes start without their volumes after a reboot, every byte that they can
read is that of a new cluster, so no check can refuse it. The same holds for a used copy under the mount point of the whole directory: its bytes are those of a restored backup, so it is
treated as one, which is safe at one site. The manual says to leave no copy there.
