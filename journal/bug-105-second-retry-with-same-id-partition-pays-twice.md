# Bug 105: a second retry with the same `id_partition` pays twice

**Found by** an independent tester (a model) of request ids.

**Symptom.** A retry added `id_partition`, started there and got an id conflict. A second one kept both, used other accounts and committed.

**Cause.** The gateway stores no marker of a conflict if `id_partition` is the first partition. Since the fix of [bug 100](bug-100-retry-starts-in-new-id-partition.md), such a send can conflict on the row of another partition. That file also describes the delayed first send.

**Open; not attempted.** Left to try: store the marker in that case too.

**Test.** `tests/reproductions/second_retry_with_same_id_partition_pays_twice.py`, expected to fail.
