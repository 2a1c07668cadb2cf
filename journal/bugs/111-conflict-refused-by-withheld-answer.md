# Bug 111: a conflict with large results was aborted for ever

**Found by** an independent tester (a model) of the fixes.

**Symptom.** With 512 MiB, a changed retry of a write with 8 MB of results always ended in `result_memory`.

**Cause.** Since [bug 105](105-second-retry-with-same-id-partition-pays-twice.md), the copy to `id_partition` returns that row. The send's own withheld answer had filled the pool of results.

**Fix.** The copy counts as admitted. **Test.** `RequestIdScopeWithSmallMemory.ConflictIsAnsweredAlthoughItsResultsFillThePool` fails without it. **Cost.** Such a send holds two results until its confirmation.
