# Bug 234: `archive status` and prunes list the whole log

**Found by** an independent tester (a model) of the operator's tools, by calculation.

**Symptom.** A week of 64 shards takes 7,700 list requests, for every status, prune and backup.

**Cause.** Only the names of all log objects told where the gaps are.

**Fix.** A prune stores the ranges of consecutive epochs in the optional object `summary`. These commands then list a shard's first page, the pages around its gaps, and the log after its last base:
2 to 6 requests instead of 121. They list everything if the first page has offline objects, or an expected object is missing. A prune lists further old objects only as far as it deletes them.

**Test.** `LogSummaryTest`, `PruneTest.WritesASummaryAndDeletesTheObjectsThatItSkips`.

**Cost.** The status no longer notices an object that something else has deleted from the middle of an old log. `archive verify` and restores do. The archive's version is unchanged, because earlier releases never read that name.

**Still proportional to the archive's length.** A prune lists the whole log of shard 0 to date its instants, and reads every base (28 for each shard in a week). Both commands list all tables.
