# Bug 40, in part: deletes did not free a full volume

**Found by** an independent tester (a model) of storage.

**Symptom.** After half of the rows on a volume at its reserve were deleted, no space was freed, and writes stayed refused.

**Cause.** The compaction waited for three times its output, in case all three threads ran one as large.

**Fix.** Compactions reserve their output in `SpaceLedger`, so each counts only the writers that really run on its volume. The output is
estimated from a sample, so it gets a margin. Dropping the factor without the ledger would have let three compactions fill the volume.

**Test.** `GarbageSpaceTest.DeletesFreeAVolumeThatHasRoomForOneCompaction`. Since purges free one table at a time, it passes with the factor too, and `CompactionSpaceTest.ThePartOfACompactionThatFitsRuns` fails.

**Cost.** One `statvfs` and one `statx` whenever a compaction is picked.
