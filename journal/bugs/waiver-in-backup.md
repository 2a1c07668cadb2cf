# A waiver in a backup vouches for its restore

**Found by** a developer (a model) who tried the leads of the tester of recovery.

**Symptom.** A backup was taken between `waive-site` and the start. Restored later, while the waived site was down, it elected a leader without a confirmed payment.

**Cause.** The waiver was only a file on the disk that it vouches for.

**Fix.** A waiver has an id, which the start that uses it records in shared memory. It is also void if a witness has seen a later start than the disk has. `waive-site` itself does not write to shared memory, because in a container it may see another one than the node.

**Test.** `LocalWitnessTest.IgnoresAWaiverThatABackupBringsBack`, `DiskVerification.WaiverInABackupDoesNotVouchForItsRestore`.

**Cost.** An operator who knowingly waives a site for a restored disk may have to do so twice. [Bug 118](118-waiver-in-backup-after-reboot.md) is the same after a reboot.
