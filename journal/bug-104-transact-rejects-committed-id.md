# Bug 104: a `transact` retry stores a rejection under a committed id

**Found by** an independent tester (a model) of request ids.

**Symptom.** A payment without `id_partition` emptied a wallet. Its retry named the order, read the wallet and raised. The order then had a rejection, and the wallet the commit. `2334fa5` does the same.

**Cause.** The send that stores the rejection touches only `id_partition`.

**Open; not attempted.** Left to try: let that send also touch the partitions that the body read.

**Test.** `tests/reproductions/transact_rejects_committed_id.py`, expected to fail.
