# Bug 137: overwrites get puts refused although compactions would free enough space

**Found by** an independent tester (a model) of storage.

**Symptom.** A 1 GiB volume had 400 MiB of rows in 8 shards. After 90 MiB of overwrites it was below its reserve, and puts stayed refused for the 90 s observed.

**Cause.** A store compacted only once its garbage exceeded half of its live rows. The refusal of writes kept the garbage from growing that far.

**Fix.** An idle store on a low disk compacts as little garbage as its samples can resolve, a sixteenth of its live rows. Less than that still stays, so a volume whose live rows almost reach the reserve needs deletes or more space.

**Test.** `FullCompactionPolicyTest.AnIdleStoreOnALowDiskWaitsForNoFurtherGarbage`.

**Cost.** On a low disk, a compaction may write 16 bytes for each that it frees.
