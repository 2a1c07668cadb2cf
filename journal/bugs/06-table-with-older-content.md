# Bug 6: a table with the content of an older one was served

**Found by** an independent tester (a model) of recovery.

**Symptom.** After a lost or misdirected write, a strict read returned a stale balance, which then spread to all copies.

**Cause.** A block's checksum covered neither its table nor its offset, and a start compared only the size.

**Fix.** Each block's checksum is masked with the table id and the offset. The footer has the id, and a start compares it with the manifest. At first only the first read did, but then the node exited as it became leader, instead of rebuilding at once.

Tables of earlier versions have no id. The manifest's CRC-64 of the whole file is all that can recognize them. Verifying every one at its first read would make a new leader read its whole shard before it answers. So that is done only if it takes one read, and larger ones are left to the scrub, to `compare-replicas` and to the compaction that replaces them. That part became [bug 67](67-large-table-of-earlier-release.md).

**Test.** `FileIdentityTest.ATableWithTheContentOfAnotherIsDamagedAtTheStart`, `.ABlockOfAnotherTableIsCorrupt`, `.ASmallTableOfAnEarlierVersionWithTheContentOfAnotherIsCorrupt`. Two tables with equal rows no longer have equal checksums, so `TableIdentityTest.ACompactionKeepsAFileThatAManifestOfVersionTwoNamesTwice` compares their keys in its precondition.

`DiskFaultTest.TableWithTheContentOfAnOlderOneIsNeverServed` repeats the tester's script on real processes. That script needs two tables of one size, but a new cluster's first table on shard 0
now also has the stored topology with its incarnation (387 instead of 151 bytes). The test flushes once before, and so does a copy of the script, which then passes.

**Cost.** 8 bytes per table, a CRC of 16 bytes per block, and one small read per table at a start.
