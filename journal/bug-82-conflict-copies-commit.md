# Bug 82: an id conflict copies another payer's commit

**Found by** an independent tester (a model) of the fixes of request ids and clients. It is open, and was not tried on `2334fa5`.

**Symptom.** Two payers use one id with their own `id_partition`, and both start with the credit of one shop. After the second one's conflict, a lookup in its partition says committed, although it has paid nothing. Its corrected payment stays a conflict.

**Cause.** The fix for a retry that adds `id_partition` stores the found outcome in that partition (`Gateway::settle_send`), also after a conflict. That keeps a later retry from paying twice.

**Left to try.** Store a mark that makes later sends conflict, but that a lookup does not report as this partition's commit. Undoing the fix was rejected, since the bug that it closed paid twice.

**Test.** `tests/reproductions/id_conflict_copies_other_payers_commit.py`, expected to fail.
