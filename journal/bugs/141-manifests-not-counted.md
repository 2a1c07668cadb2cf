# Bug 141: a catch-up of large transactions writes into its margin

**Found by** an independent tester (a model), who once saw 6 MiB free instead of 32. The developer of the fix reproduced a smaller overshoot on real processes.

**Symptom.** A node with 200 MiB free had missed cross-shard transactions of 7 MB. Its free space fell to 25 MiB while it wrote a manifest of over 10 MiB. With 24 shards, it fell to 14.9 MiB, where small snapshots must leave 16.

**Cause.** An applied record that is still open is in no write buffer, but each checkpoint writes it to the manifest. Nothing counted those records. Snapshots and compactions reserved their tables, but not their manifest.

**Fix.** Open records count like unapplied epochs. A snapshot reserves its manifest, and a compaction leaves room for a second copy of the current one. The same runs then kept 63 and 17 MiB.

**Tests.** `CatchUpSpaceScenario.OpenRecordsKeepTheSpaceForTheirCheckpoint`, `SnapshotSpaceTest.ATransferWaitsUntilItsManifestFitsToo` and `CompactionSpaceTest.ACompactionLeavesSpaceForItsManifest`.

**Cost.** Near the margin, such a catch-up waits or asks for a snapshot earlier.

**Not reproduced:** the 6 MiB. The tester's run may have had a further cause.
