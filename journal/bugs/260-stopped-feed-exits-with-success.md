# Bug 260: `feed --until` exits with 0 when it is stopped

**Found by** an independent tester (a model) of the clients.

**Symptom.** After SIGTERM, the command exited with 0 and had printed 0 of 20 transactions. A script that then starts new consumers at that cursor skips them.

**Cause.** A stop counted as success, which is right only for a feed without an end.

**Fix.** With `--until`, a stop prints an error and exits with 1.

**Test.** `test_feed_that_is_stopped_before_its_end_fails`.

**Cost.** None.
