# Bug 237: a consumer stays with an archiver that is cut off

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A write that the other sites had confirmed had not arrived after 170 s, and the consumer reported nothing.

**Cause.** The archiver took its own site's copy, which had no new epochs, for an idle shard, and kept sending heartbeats.

**Fix.** The logs of an idle cluster advance too. So an archiver ends a stream that has made no progress for 10 s, or for 45 s while it catches up, and the consumer tries the next. Counting the replicas that answer would miss calls that hang, and would stop the unordered feed whenever one shard lacks a majority.

**Test.** `test_archiver_that_reaches_only_its_own_copies_ends_its_streams`.

**Cost.** While a shard has no leader, ordered consumers change their archiver every 10 s.
