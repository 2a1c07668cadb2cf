# Bug 357: a feed without a cursor fails while the archive is unreachable

**Found by** an independent tester (a model) of the clients.

**Symptom.** With the archive's directory renamed, the first feed failed after 14 s. Release 0.3.0 served it.

**Cause.** Such a feed now starts at the time of its call, which precedes the live reader that the call creates. Only the archive supplied an earlier state of a shard.

**Fix.** If the search in the archive fails, the reader starts at the last checkpoint of a replica, whose following log the node keeps.

**Test.** `test_feed_starts_at_a_recent_cursor_while_the_archive_is_unreachable` in `tests/archive/test_feed_faults.py`. The test of an unreadable archive now purges first, so that its cursor precedes all checkpoints.

**Cost.** The node pins that checkpoint's tables for a while, and the reader decodes the log since. A store that hangs, instead of failing, still delays the start beyond the consumer's timeout.
