# Bug 238: consumers that catch up exhaust an archiver's descriptors

**Found by** an independent tester (a model).

**Symptom.** With 8 or 16 consumers that read from S3, writes of the spool failed with EMFILE, and the feed's port never accepted a connection again.

**Cause.** Each stream made up to 64 requests at once, each with three descriptors that stayed open. An archiver kept the soft limit of 1,024. Each starting stream also opened its own client to read the cluster's clock.

**Fix.** All streams together make at most 128 requests to the store, and share their reads of the clock. The archiver raises its limit, as a node does.

**Test.** `test_consumers_stay_within_the_default_limit_on_descriptors` in `tests/archive/test_feed_catch_up.py`, `SharedClockReaderTest`.

**Cost.** A starting stream may wait for the read of the clock that is under way, and then for its own.

**A remainder, fixed later.** Idle connections could still use up the descriptors, after which gRPC's listener stopped for good. The feed now uses the nodes' listener, with at most 1,024 connections or a quarter of the descriptors.
`test_idle_connections_stop_neither_the_feed_nor_the_backup` shows it.
