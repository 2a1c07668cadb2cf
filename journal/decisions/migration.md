# One migration module

**Problem.** Over 20 files of the storage read formats 2 and 3. Two thread pools identified, sampled and rewrote old tables beside compactions and snapshots,
which caused bugs 127 and 133 to 136. Version 5 also changes request rows, epochs, checkpoints and vote states, so every reader would have gained another branch.

**Decision.** `src/storage/migration` converts the whole directory before the store opens. `legacy/` has the frozen decoders, and `conversions.h` one pure function
for each kind of content, which writes through the current encoders. Log frames, column pages and the unpacking of epochs are unchanged since their release, so the
module shares those decoders. Whoever changes one must first copy it to `legacy/`; the fixtures fail otherwise.

| Question | Chosen | Rejected |
|---|---|---|
| When does the version change? | First, to 1005, and last, to 5 | Only last, as first planned: after a crash, an older release would take the new segments for damage and delete them. 5 first and a marker file: a lost marker would make half-converted stores look damaged. |
| Packed epochs depend on earlier ones, and replicas have different checkpoints | Unpack each epoch and store it plain, with LZ4 | Packing them again: the templates would depend on where a replica's log starts, so one replica could not decode another's epochs. |
| Checkpointed epochs | Keep 4 MiB for each shard, as far as they can be unpacked | All: up to 2 GiB to convert, beside the old log. None: a follower that was a few epochs behind a checkpoint would need a snapshot. |
| Committing a table | A progress file beside the untouched old manifest | A manifest with old and new tables: the current encoder would need the fields that this change deletes. |
| Converted keys change their order | Sort each table in memory, and append it to the first run that ends before it | An external sort of the family: it needs space for all request ids. |
| Damage | Leave the store without a manifest, or the log with a gap, for the normal recovery | Repairing it here: a second copy of the rules about bounds and votes. |
| Data with a valid checksum that does not convert | Stop with an error | Treating it as damage, as the first version did: a bug in a conversion would have discarded all three replicas at once. |
| A shard's volume that is mounted only after the upgrade | Refuse every manifest of an earlier version | The `upgraded-empty` marker, which told that case from a restored backup. The backup now costs the operator one `mv`. |

A migration removes the old local witness, because the new segments have other salts. It first compares that witness with the old log, and keeps a rollback in the vote states.

**Cost.** One node, three runs each, on a 32-core machine with a load average of 80, so these are upper bounds. The times include the start of the program.

| Source | Rewritten tables | Log | Seconds | Peak memory |
|---|---|---|---|---|
| Fixture of version 3 | Under 1 MiB | 1 MiB | 0.52, 0.71, 0.52 | 38 MiB |
| Fixture of version 4 | Under 1 MiB | 1 MiB | 0.37, 0.39, 0.33 | 23 MiB |
| 1.1 million payments, version 3 | 42 MiB | 69 MiB | 1.06, 1.05, 1.07 | 130 MiB |
| 1.1 million payments, version 4 | 22 of 51 MiB | 69 MiB | 0.85, 0.88, 0.92 | 146 MiB |
| Random values of 4 KB, version 3 | 887 MiB | 261 MiB | 2.35, 2.42, 2.57 | 321 MiB |

The background rewrite took at least 43 s for each GiB. The reproduction of bug 127 now confirms its first read after 0.5 s, against its limit of 2 s.

## Replaced tests

The new tests in `tests/migration` run on the directories that the three released programs wrote. The old ones built approximations with the current encoders.

| Old | New |
|---|---|
| `UpgradeTest.SurvivesAStopAtEverySync`, `TableRewriteTest.ARewriteContinuesAfterAFailedSync`, `TableRewriteStepTest.AFailedCommitKeepsTheTablesOfBothManifests`, and the storage simulator's random downgrade of stores | `MigrationCrashTest.*`: a power loss, and a kill or an I/O error followed by one, at every operation that changes a file. `MigrationReadErrorTest` |
| `UpgradeTest.FilesFromBeforeTheUpgradeAreDamagedAfterIt`, `.AVolumeThatIsMountedOnlyAfterTheUpgradeIsRefused` | `MigrationTest.ALogFromBeforeTheMigrationIsDamagedAfterIt`, `.AStoreThatIsMountedOnlyAfterTheMigrationIsRefused` |
| `UpgradeTest.SwappedShardDirectoriesGetNoIdentity`, `.AMountPointWithTheFileOfInitIsRefused`, `.AnUnmountedShardVolumeOfVersionTwoIsRefused` | `MigrationTest.RefusesSwappedShardDirectories`, `.RefusesAnUnmountedStoreUntilItsLossIsDeclared` |
| `UpgradeTest.ATruncationBeforeARestartIsNoSignOfACheckpoint` | `MigrationTest.ALogThatStartsAtTheFirstEpochNeedsNoCheckpoint` |
| `DataDirectoryTest.RefusesFormatVersionOneAndChangesNothing`, `.RefusesEpochsAndCheckpointsOfVersionOneAndChangesNothing` | `MigrationTest.RefusesFormatVersionOne`, `StoreMigrationTest.RefusesACheckpointOfFormatVersionOne` |
| The three `FileIdentityTest` cases about a table of an earlier version, `TableRewriteStepTest.ATableThatWasReplacedAfterItsVerificationGetsNoId` | `MigrationTest.ADamagedStoreIsLeftToItsPeers`. The verified bytes are now the converted ones. |
| `TableRewriteTest.TablesOfVersionThreeKeepTheirRowsAndTombstones`, `.MixedTablesAreSplitByFamily`, `FamilyTest.AMixedRunRevivesNoRow...`, `TableIdentityTest.ACompactionKeepsAFileThatAManifestOfVersionTwoNamesTwice` | `StoreMigrationTest.SplitsTablesByFamilyAndKeepsTheirTombstones`, `promises_compatibility` |
| `UpgradedStoreSpaceTest.*`, `GarbageCollectionTest.AnIdleStoreCompactsTheRunsOfFormatVersionTwo` | `StoreMigrationTest.ABusyStoreFrees...`, `.AnIdleStoreFrees...`, `.RemovesEachTableBeforeItRewritesTheNext` |
| `TableRewriteStepTest.ARewriteLeavesTheSpaceThatWritesAndPinsNeed` | `MigrationTest.RefusesAVolumeWithoutSpace`, `SpacePlanTest` |
| `TableRewriteStepTest.ARewriteRemovesNoRunDuringACompaction`, `.ASnapshotDuringARewriteDiscardsItsOutput` | None: nothing runs beside a migration. |
| `AdminClientTest.MovesToALeaderWhoseReleaseDoesNotReportPinning` | None: the command no longer supports nodes of 0.1.0. |
