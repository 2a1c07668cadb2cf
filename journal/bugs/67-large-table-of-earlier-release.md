# Bug 67: a large table of an earlier release with another's content is served

**Found by** the developer of the fix of [bug 6](06-table-with-older-content.md), as its remainder.

**Symptom.** A table of 1 MiB that `2334fa5` wrote got the content of an older one. After the upgrade, a deposit of 1 on a confirmed 120 stored 101 on the intact replicas.

**Cause.** Such a table has no id, and its block checksums cover only their content. Only the manifest's checksum of the whole file recognizes it, and a first read verifies that only up to 32 to 128 KiB.

**Fix.** A process verifies such a table before its first use, whatever its size. Its filter is loaded only afterwards, since loading all filters would hold up the checkpoints for a read of the whole shard.
Verifying all tables at a start was rejected, because it delays the hot ones too. Rewriting them after the upgrade needs space and hours, and would leave the bug open meanwhile.

**Test.** `FileIdentityTest.ALargeTableOfAnEarlierVersionWithTheContentOfAnotherIsCorrupt`.

**Cost.** After each start, the first read of each such table waits for a read of up to 256 MiB, until a compaction has replaced it. [Bug 127](127-slow-reads-of-upgraded-store.md) measures and shortens that.
