# A used waiver counted again after `/dev/shm` was emptied without a reboot

**Found by** an independent tester (a model) of disk faults. [Bug 118](118-waiver-in-backup-after-reboot.md) had knowingly left this case.

**Symptom.** A backup was taken between `waive-site` and the start. It was restored in a new container on the same machine, the node used the waiver again, and a strict read lacked a confirmed deposit.

**Cause.** Shared memory recorded the *use* of a waiver, so losing it revived the waiver. The boot id was unchanged, and a waiver that is given after a reboot sees no witness to compare.

**Fix.** Shared memory now holds the *permission*: `waive-site` creates a token there, and the start that uses the waiver removes it. Losing shared memory voids the waiver, so the boot id is no longer needed. The witness must also be exactly as `waive-site` saw it.

**Tests.** `LocalWitnessTest.IgnoresAUsedWaiverIfTheSharedMemoryIsEmptyAgain` and `.IgnoresAnUnusedWaiverIfTheNodeHasRunOnAnotherDisk`. They replace `MachineStateTest.ShowsARebootWithoutALocalWitness`, which required the lenient comparison.

**Cost.** `waive-site` must run as the node's user and see its `/dev/shm`. Otherwise the node ignores the waiver, and logs why.
