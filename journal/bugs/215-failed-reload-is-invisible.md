# A failed reload shows in no metric or status

**Found by** the tester who followed the manual as a new user (a model).

**Symptom.** After a failed reload, a process kept admitting a revoked key. Only one line of its log said so, at the level `info`.

**Cause.** The result of a reload was not kept.

**Fix.** A process remembers whether its last reload has failed. An archiver that serves the feed tells the nodes with each announcement. One without a feed, which the first fix left out, announces only the failure, with its host and spool directory. `status` names each such process as a problem, and `tideline_failed_access_reloads` raises the alert `TidelineAccessReloadFailed`.

**Tests.** `test_failed_reload_shows_in_the_log_the_metrics_and_the_status` in `tests/server/test_revocation.py`, `test_a_failed_reload_without_a_feed_shows_in_the_status` in `tests/archive/test_archiver_faults.py`, and `tests/diagnostics/test_alert_rules.py`.

**Cost.** Four new gRPC fields, which 0.3.0 ignores. `status` exits with 1 until the process has reloaded or restarted, and 10 s longer for an archiver without a feed.
