# Bug 282: `archive status` lists instants whose log is in Glacier

**Found by** an independent tester (a model).

**Symptom.** A lifecycle rule moved the log objects of at least 128 KiB to Glacier. After a prune, `archive status` listed an instant that needs such an object, and its restore failed.

**Cause.** The status trusted the object `summary` (bug 234) for the log between a shard's first 1,000 objects and its last base. So did `backup` and a stopping archiver, if they had to fall back to an older base.

**Fix.** On S3, no command reports an instant whose log objects it has not listed.

- The status calls only the instants from the newest bases on restorable. It prints the earlier periods and their gaps from the summary, as `unchecked`.
- `--full` lists the whole log, and keeps only the ranges of epochs in memory.
- If the newest instant needs an older base, all three commands list the skipped objects of that shard.

A directory has no storage classes, so its status still uses the summary.

| Option | Why not |
|---|---|
| The plain status lists everything (the first fix) | It took 122 more lists for each shard in a week, which brought bug 234 back. |
| A prune lists everything at intervals | The answer stays wrong until then. |
| Read the bucket's lifecycle rules, and list everything only if one moves objects | It needs a further permission, and misses a rule that was removed, and objects that were moved by hand. |
| Probe the oldest and largest objects | A rule moves objects in no defined order, and may select them by tag. |

**Tests.** In `tests/archive/test_s3_errors.py`: `test_status_calls_only_instants_restorable_whose_logs_it_has_listed`, `test_the_requests_of_a_status_do_not_grow_with_the_log`, `test_a_full_status_omits_the_instants_of_an_offline_log`
and `test_an_alert_lists_the_skipped_log_if_it_needs_an_older_base`. Also `LogSummaryTest.ListsTheEpochRangesOfAWeekInPages`.
Each of the four was seen to fail with its part of the fix disabled: the periods called `unchecked`, the use of the summary, `--full`, and the list of skipped objects.

**Cost.** A script that needs the oldest restorable instant on S3 must pass `--full`. At 70 ms for a list, that takes 9 s for a week of 64 shards and 34 s for 256, by calculation.
No true answer can take fewer, because a request shows the storage class of at most 1,000 objects.
