# Bug 103: `transact` reports another payer's rejection, and its repeat commits

**Found by** an independent tester (a model) of request ids.

**Symptom.** Alice's request 7 was rejected. Bob's request 7 paid her from his card, and returned her rejection. After a deposit its repeat paid from his balance, and committed.

**Cause.** It came with the fix of [bug 100](bug-100-retry-starts-in-new-id-partition.md), which stays because that bug paid twice. A commit that does not debit its `id_partition` finds the rows of other payers. The libraries turn every conflict with a rejection into that rejection, although `id_partition` stores nothing.

**Open; not attempted.** Left to try: look the id up in `id_partition`, and report the conflict unless it is stored there.

**Test.** `tests/reproductions/transact_rejected_then_committed.py`, expected to fail.
