# Bug 102: a snapshot read counts a key once for each operation

**Found by** an independent tester (a model) of the libraries. It is open.

**Symptom.** 65 checks of one key of 1 MiB were rejected for the limit of 64 MiB, which a strict read is not.

**Cause.** `SnapshotEvaluation` reads the key for each operation, and counts each read.

**Left to try.** Read each key once. Only counting it once would let one request read 20 GB.

**Test.** `tests/reproductions/snapshot_read_counts_key_repeatedly.py`, expected to fail.
