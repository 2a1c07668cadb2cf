# A compaction filled the disk and stopped the node

**Found by** an independent tester (a model) of operations.

**Symptom.** A node with a volume of 190 MiB received a snapshot of 119 MiB, and then exited with ENOSPC.

**Cause.** A compaction that the tiering rule made due entered its output in `SpaceLedger` without a look at the free space. It relied on the disk reserve,
which is at most half of the volume, and which a snapshot may use. Compactions for garbage checked only at their start, from an estimate, and could take the space of the write buffers.

**Fix.** Every compaction reserves through `CompactionSpace`, on its shard's volume, and leaves the write buffers and a margin for the log.
It renews the reservation after each MiB of rows, and removes its output if that fails. An estimate that proved too low is raised for the next try.
If a due window does not fit, a compaction for garbage may run, or else half of the window, a quarter and so on. The periodic review retries, so no write is needed.
A window that cannot fit is no backlog, because that would also block the deletes that free space.

Rejected: a larger reserve, which a snapshot or another program still uses up, and handling ENOSPC in the compaction, because the log can meet it first.

**Tests.** `CompactionSpaceTest`. In the run above with the fix, the node merged a part of the window, and always had 20 MiB free.
`FamilyTest.AMixedRunRevivesNoRowWhileOnlyOneFamilyHasCompactedIt` relied on a merge without free space. It now has space until that merge starts, and the same assertions.

**Cost.** One `statvfs` and one `statx` per MiB of merged rows. On a volume that is short of space, a store has more runs, so its reads are slower, and an abandoned compaction has written in vain.
