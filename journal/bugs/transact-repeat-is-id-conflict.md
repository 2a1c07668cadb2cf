# `transact` does not recognize some committed repeats

**Found by** earlier reviews (models).

**Symptom.** A caller without `read = [""]` repeats a committed call, and its body reads the new balance. The result is an id conflict instead of the commit.
The same happens to a body that depends on a clock or on random numbers.

**Verdict.** It is no wrong answer, and stays. An id conflict is neither a commit nor a failure, its `stored_result` is the commit, and nothing is paid twice.
`test_repeat_without_the_stored_reads_reports_the_commit_and_pays_once` shows that.
The case of the narrow grant is known issue 266, and `test_repeat_under_a_narrow_grant_returns_the_commit` is expected to fail.

| Option | Why not |
|---|---|
| Report every commit under the id as this call's | That was bug 24: another request with the same id was reported as paid. A body that varies cannot be told from such a request. |
| Give the stored reads to any caller | They can come from partitions that it may not read. |
| Store the partitions of the reads, and check the grant for each | It would work for restricted callers, but needs a new format of every stored result. |
| Store the reads in a row of `id_partition` | Every reader of that partition would see them, and neither retention nor erasure would reach them. |
