# Bug 102: a snapshot read counted a key once for each operation

**Found by** an independent tester (a model) of the libraries.

**Symptom.** 65 checks of one key of 1 MiB were rejected for the limit of 64 MiB, which a strict read is not.

**Cause.** `SnapshotEvaluation` read the key for each operation, and counted each read.

**Fix.** The first operation on a key also evaluates all its later checks. A repeated get reads again without counting, which the limit on results bounds.
Only counting a key once would have let one request read 20 GB, and keeping the values would have taken 64 MiB for each read.

**Test.** `RepeatedKeys.CountOnceAndFailInTheOrderOfOperations`. **Cost.** A temporary hash table for a read with several operations on one shard. Not measured.
