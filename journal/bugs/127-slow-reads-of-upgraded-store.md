# Bug 127: a failover is slow on a large upgraded store

**Found by** an independent tester (a model) of the fixes, from reading, and reproduced on real processes.

**Symptom.** A shard had 1.5 GiB in tables of `2334fa5`. Its leader was killed 15 s after the upgrade. 40 transactions then took 5.3 s, and 2.2 s in a second run, against 0.8 s with that release.

**Cause.** Since [bug 67](67-large-table-of-earlier-release.md), the first use of such a table reads all of it. A follower uses few tables until it leads, and the scrubber takes hours.

**Fix.** One thread verifies those tables after each start and after a snapshot, and then loads their filters. A read still verifies a table that it needs earlier. The same failover took 0.7 s.

**A second fix.** Those tables stayed for ever unless a compaction happened to replace them. Another thread now copies one at a time into tables with an id, and puts those at its position in every run.
The copy has the same rows and tombstones, so samples stay valid, and no compaction waits for it. The old file is verified again before the commit, since the copy would hide a wrong one for good.

| Rejected | Why |
|---|---|
| Remembering a verification across starts | A file can be replaced while the node is down, and only its whole content identifies it. |
| Compacting each old run | That needs the space of a whole run, blocks the family's other compactions, and loses its progress at a restart. |

**Tests.** `FileIdentityTest.ALargeTableOfAnEarlierVersionIsVerifiedBeforeAReadNeedsIt`, `TableRewriteTest.*` and `TableRewriteStepTest.*`.
On real processes, stores of each release with items, deletes, stamped rows and request ids were upgraded, and the nodes were killed during the rewrite. All rows and a sample of the ids matched the clients' record.

**Cost.** Each start reads the remaining old tables once, at the speed of one thread. The rewrite writes each once and reads it two or three times, and shares the rate of compactions.

**What remains** is known issue 127: until the rewrite has ended, a node that leads before the pass of its start has ended is slow. Right after the upgrade above, the first transactions took 9.8 s instead of 0.4.
The rewrite takes at least 43 s for each GiB of a node, and pauses with less than 1.5 times the disk reserve free.

**Closed** by [the migration module](../decisions/migration.md), which converts all tables before the node serves.
