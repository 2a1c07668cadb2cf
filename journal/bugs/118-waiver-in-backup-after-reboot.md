# Bug 118: a waiver in a backup counted again after a reboot

**Found by** an independent tester (a model) of the operator's tools. [The earlier fix](waiver-in-backup.md) had left this case.

**Symptom.** A backup with an unused waiver was restored after a reboot, while no witness of the later start was in reach. A strict read lacked a confirmed deposit.

**Cause.** Only shared memory recorded that the waiver had been used.

**Fix.** A waiver has the machine's boot id, and the salt of the local witness if `waive-site` sees one. It counts only while both are unchanged, and only then does a second waiver add to it.

A token that `waive-site` leaves in shared memory would be simpler, but the command could then not run in another container than the node. If it does, and the node's container also loses `/dev/shm` against the manual, only a reboot or a witness voids the waiver.

**Tests.** `LocalWitnessTest.IgnoresAWaiverThatABackupBringsBackAfterTheSharedMemoryIsLost` and `MachineStateTest`.

**Cost.** A waiver must be repeated if the machine reboots before the start. The file has two more fields, within data directory 4.
