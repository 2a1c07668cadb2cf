# Bug 234: the feed cannot resume in a long archive, or with many shards

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** With 20 pages of log objects for each of 64 shards and 70 ms for a request, or with 256 shards and real round trips, every attempt ended with "the server is silent".

**Cause.** Before its first batch, a stream listed every log object after the cursor, asked three to six replicas in turn for each shard, and did so on 16 threads. It then repeated the whole search for its reader.
Consumers cancel a stream after 5 s of silence.

**Fix.** The reader's own search is the only one. It asks one replica, and lists pages of 64 names at indexes that it interpolates between the bases, and then bisects. From 2 s on it sends heartbeats, but only while requests succeed.
A stuck search stays silent, and a failed one ends the stream at once. Reading the log also lists one page at a time. [The decision](../decisions/feed-at-full-size.md) has the numbers.

**Test.** `LogSearchTest`, and `test_a_search_may_outlast_the_timeout_for_a_silent_server` and `test_a_search_without_progress_reaches_the_timeout_of_the_consumer` in `tests/archive/test_feed_catch_up.py`.

**Cost.** If finding the oldest instant takes over 2 s, the first cursors have clock 0. An archiver of an earlier release refuses such a cursor.
