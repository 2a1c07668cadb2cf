# Bug 110: a delayed first send paid after its `transact` retry had failed

**Found by** an independent tester (a model) of the fixes.

**Symptom.** A retry added `id_partition`, and its body raised. The delayed first send then committed, so the id had two outcomes.

**Cause.** The send of [bug 104](104-transact-rejects-committed-id.md) only checked the body's partitions, and so left no shadow rows.

**Fix.** It has a delete that never takes effect in each. The item is that of the id, so that different calls share no lock.

**Test.** `test_exception_excludes_a_delayed_send_without_id_partition`. **Cost.** A row in each partition of a failed body.
