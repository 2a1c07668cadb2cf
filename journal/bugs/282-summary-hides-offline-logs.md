# Bug 282: `archive status` lists instants whose log is in Glacier

**Found by** an independent tester (a model).

**Symptom.** A lifecycle rule moved the log objects of at least 128 KiB to Glacier. After a prune, `archive status` listed an instant that needs such an object, and its restore failed.

**Cause.** The status trusted the object `summary` (bug 234) for the log between a shard's first 1,000 objects and its last base. So did `backup` and a stopping archiver, if they had to fall back to an older base.

**Fix.** On S3, no command reports an instant whose log objects it has not listed.

- The plain status lists the whole log, and keeps only the ranges of epochs in memory.
- With `--max-age`, it lists what it did before, and prints only the instants from the newest bases on. Its JSON then has `omits_old_instants`.
- If the newest instant needs an older base, all three commands list the skipped objects of that shard.

A directory has no storage classes, so its status still uses the summary.

| Option | Why not |
|---|---|
| A prune lists everything at intervals | The answer stays wrong until then. |
| Read the bucket's lifecycle rules, and list everything only if one moves objects | It needs a further permission, and misses a rule that was removed, and objects that were moved by hand. |
| Probe the oldest and largest objects | A rule moves objects in no defined order, and may select them by tag. |

**Tests.** `test_status_with_a_summary_omits_the_instants_of_an_offline_log` and the two `test_an_alert_*` in `tests/archive/test_s3_errors.py`, and `LogSummaryTest.ListsTheEpochRangesOfAWeekInPages`.

**Cost.** The plain status on S3 again grows with the archive: 122 more lists for each shard in a week, on 64 threads. At 70 ms for each, that is 9 s for up to 64 shards and 34 s for 256, by calculation.
No true answer can take fewer, because a request shows the storage class of at most 1,000 objects. The alert's cost is unchanged, except while the newest instant precedes a shard's last base, which is normally some seconds after each base.
