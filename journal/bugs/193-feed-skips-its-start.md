# Bug 193: a feed without a cursor skips its first transactions

**Found by** an independent tester (a model) of the clients.

**Symptom.** With the nearest archiver paused, all consumers lacked the payments of their first 5 s. In Python and TypeScript, the feed also started only at its first iteration.

**Cause.** Each attempt asked for the present, and the archiver that finally answered chose its own.

**Fix.** The request says when the application called. [The decision](../decisions/feed-start-and-failover.md) has the alternatives.

**Test.** `test_starts_at_the_call_although_an_archiver_answers_later` in `tests/conformance`, `tests/python/test_feed.py` and `StartClockTest`.

**A regression.** Another tester (a model) set a consumer's clock back by 8 s, and got deposits from before its call. A node's list of archivers now has the node's time, and the library dates its call by that.
`test_dates_its_call_by_the_clock_of_the_node` shows it.

**Cost.** Three new fields, so the fix needs a new library, archiver and node. If that node's clock is wrong, the feed starts up to 10 s off. It starts early by the time that the list took to arrive. One that starts before the archive does now fails, like one with such a cursor.
