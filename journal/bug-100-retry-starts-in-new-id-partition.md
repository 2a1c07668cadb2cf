# Bug 100: a retry that adds `id_partition` and starts in it pays twice

**Found by** an independent tester (a model) of the libraries. It is open.

**Symptom.** A payment without `id_partition` was retried with a leading check of the order, and the order as `id_partition`. Both committed.

**Cause.** A send with `id_partition` checks only that and its first partition, so that two payers can use one id at one payee.

**Left to try.** Also check, without storing, the partitions that such a send debits. That needs a new kind of `RequestClaim`, and the same rule in the checker. A retry
from another wallet would still commit, since it equals a second payer's request. No attempt has been made yet.

**Test.** `tests/reproductions/retry_with_id_partition_pays_twice.py`, expected to fail.
