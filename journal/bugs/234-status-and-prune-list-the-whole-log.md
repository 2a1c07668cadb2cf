# Bug 234: `archive status` and prunes list the whole log

**Found by** an independent tester (a model) of the operator's tools, by calculation.

**Symptom.** A week of 64 shards takes 7,700 list requests, for every status, prune and backup.

**Cause.** Only the names of all log objects told where the gaps are.

**Fix.** A prune stores the ranges of consecutive epochs in the optional object `summary`. These commands then list a shard's first page, the pages around its gaps, and the log after its last base:
2 to 6 requests instead of 121. They list everything if the first page has offline objects, or an expected object is missing. A prune lists further old objects only as far as it deletes them.

**Test.** `LogSummaryTest`, `PruneTest.WritesASummaryAndDeletesTheObjectsThatItSkips`.

**Cost.** The status no longer notices an object that something else has deleted from the middle of an old log. `archive verify` and restores do. The archive's version is unchanged, because earlier releases never read that name.

On S3 the status prints the skipped periods as `unchecked`; see [bug 282](282-summary-hides-offline-logs.md).

**Still proportional to the archive's length.** A prune lists the log of shard 0 to date its instants, and reads every base twice. Both commands list all tables. For a week of 64 shards at the defaults, by calculation:

| Requests of a prune | Count |
|---|---|
| Deletions of six hours of log | 276,000 |
| Reads of bases | 3,600 |
| Lists of shard 0's log | 121 |
| Each list of the tables | 1 for 1,000 tables |

A status needs the tables of one base for each shard. A list of all 28 bases' tables takes at most 3% of the requests that probing only those would, so no cheaper check exists.
An index of the bases' tables would save the reads, about 1% of a prune. It was not built: a stale entry would delete a table that a base needs.
The second read of the bases could reuse the first, which saves 0.6%, and leaves the cost proportional. It was not built either: two archivers can write different bases under one name.
`test_a_prune_that_deletes_nothing_costs_the_same_for_more_bases` in `tests/archive/test_s3_errors.py` is the expected failure.
