# Bug 80: an empty and a restored disk forget a confirmed payment

**Found by** an independent tester (a model) of [the voting rule](voting-rule.md). It is open.

**Symptom.** With three sites, one copy is behind, one is replaced with an empty disk, and one is restored from an earlier copy. A strict read then returns 100
after a confirmed 150. Faulty disks at two sites are outside the fault model, but the manual promises that the shard stops instead, and `2334fa5` did stop.

**Cause.** A recovering peer answers a survey with an empty log, and a rebuilt node counts as a witness. `2334fa5` waited for such a witness, which was half of
bug 39: one machine that rebooted while another was replaced needed an operator. The disks and messages of the two cases are the same.

**Left to try.** If the restored machine has not rebooted, its local witness knows that the log went back, and the replica could refuse a recovering peer's
answer. A restore of the whole cluster that is followed by one `rebuild` would then need a waiver that applies to a running peer. The fix of bug 39 stays meanwhile,
since that bug took one ordinary fault.

**Test.** `tests/reproductions/two_lost_disks_forget_commit.py`, expected to fail.
