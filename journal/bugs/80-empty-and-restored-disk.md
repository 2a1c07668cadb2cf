# Bug 80: an empty and a restored disk forget a confirmed payment

**Found by** an independent tester (a model) of [the voting rule](../decisions/voting-rule.md).

**Symptom.** With three sites, one copy is behind, one is replaced with an empty disk, and one is restored from an earlier copy. A strict read then returns 100
after a confirmed 150. Faulty disks at two sites are outside the fault model, but the manual promises that the shard stops instead, and `2334fa5` did stop.

**Cause.** A recovering peer answers a survey with an empty log, and a rebuilt node counts as a witness. `2334fa5` waited for such a witness, which was half of
bug 39: one machine that rebooted while another was replaced needed an operator. The disks and messages of the two cases are the same.

**Fix.** A local witness that disagrees is proof of a loss, where a missing one is only the lack of a proof. The replica stores that, and then takes no answer from a peer that is being rebuilt. That also covers a restored disk beside a damaged store, which
an independent tester (a model) of the promises found. A waiver ends the wait. So does a third copy that went back too, since that is a restore of the whole cluster with one disk replaced.

**What no fix can reach.** If the machine has also rebooted and no witness objects, its disk and all messages equal those of a mere reboot during a rebuild, which is within the fault model. The manual lists that case as outside the model.

**Test.** `DiskVerification.RestoredDiskBesideAnEmptyOneElectsNoShorterLog`, `LocalWitnessTest.NoticesALogThatLacksItsLastSync`.

**Cost.** That shard waits for a waiver, even if the third copy has everything.
