# Bug 237: a consumer stays with an archiver that is cut off

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A write that the other sites had confirmed had not arrived after 170 s, and the consumer reported nothing.

**Cause.** The archiver took its own site's copy, which had no new epochs, for an idle shard, and kept sending heartbeats.

**Fix.** The logs of an idle cluster advance too. So an archiver ends a stream that has made no progress for 10 s, or for 45 s while it catches up, and the consumer tries the next. Counting the replicas that answer would miss calls that hang, and would stop the unordered feed whenever one shard lacks a majority.

**Test.** `test_archiver_that_reaches_only_its_own_copies_ends_its_streams`.

**A regression.** Another tester (a model) found that this also ended an unordered stream while one shard was down and nobody wrote for 10 s. The next archiver caught up in order, so the healthy shards stopped too.
An unordered stream now counts the epochs of any shard as progress. `test_unordered_feed_outlasts_an_idle_period_while_a_shard_is_down` shows it.

**Cost.** While a shard has no leader, ordered consumers change their archiver every 10 s.
