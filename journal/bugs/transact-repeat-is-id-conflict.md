# Bug 266: `transact` does not recognize a committed repeat under a narrow grant

**Found by** earlier reviews (models).

**Symptom.** A caller without `read = [""]` repeated a committed call, and its body read the new balance. The result was an id conflict instead of the commit. Nothing was paid twice.

**Cause.** The library proves a repeat by running the body on the stored reads. The node withheld those, because it did not know which partitions they came from.

**Fix.** Since cluster version 6, each piece of a `transact` adds the names of its read partitions to its results, each with a count. A node gives stored results to a caller who may read every named partition, if the counts cover all results.
The names travel and expire with the results, so no record or row has a new field.

| Rejected | Why |
|---|---|
| Report every commit under the id as this call's | That was bug 24: another request with the same id was reported as paid. |
| Give the stored reads to any caller | They can come from partitions that it may not read. |
| Store the reads in a row of `id_partition` | Every reader of that partition would see them, and neither retention nor erasure would reach them. |
| The library writes the names to a row, and reads them back in the commit | Whoever can write a row that another request reads first could forge them. |

**Tests.** `test_repeat_under_a_narrow_grant_returns_the_commit`, `test_repeat_without_the_stored_reads_reports_the_commit_and_pays_once`, which now narrows the grant after the commit, and `ResultSources.MustCoverEveryResult`.

**Cost.** A partition's name and 7 bytes for each run of reads, only in a `transact` with a request id. A body that depends on a clock or on random numbers still gets an id conflict with the stored commit, since it cannot be told from another request.
