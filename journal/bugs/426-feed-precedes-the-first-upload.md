# 426: A stream from the oldest instant fails just after an archiver's first start

**Found** by the reproduction of bug 213, which failed in its setup in about one of seven runs.

**Cause.** An archiver serves the feed once it has spooled the log, which is a moment before its first upload. A stream from the oldest instant then ended with `UNAVAILABLE`. The libraries retry that, but a raw gRPC client saw it.

**Fix.** The search waits up to 1 s for a shard's first object.

**Test.** `test_a_stream_from_the_oldest_instant_waits_for_the_first_upload`, which fails without the fix.

**What remains.** The script then failed so in 1 of 30 runs on a saturated machine. That case was not traced.

**Cost.** If an archive lacks a shard's log for longer, the error comes 1 s later.
