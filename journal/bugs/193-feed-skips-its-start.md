# Bug 193: a feed without a cursor skips its first transactions

**Found by** an independent tester (a model) of the clients. Further testers (models) broke the first three fixes.

**Symptom.** With the nearest archiver paused, all consumers lacked the payments of their first 5 s. In Python and TypeScript, the feed also started only at its first iteration.
After the first fixes, it still skipped a pause if the clocks of the consumer and of its node were both wrong.

**Cause.** Each attempt asked for the present, and the archiver that finally answered chose its own. The first fixes dated the call by the consumer's clock, which only one node's clock could correct.

**Fix.** A node's list of archivers has a time that the stamps of all nodes have reached, `ClusterClock::get_trailing_clock`. The library subtracts the monotonic time from the application's call to that
list's arrival, and sends the result as `start_time` in every attempt. No library reads a wall clock, and no delay of a message makes the start later. [The decision](../decisions/feed-start-and-failover.md) has the alternatives and the limits.

With a bare majority of sites, that time first fell to one slow clock, so a feed started early by its whole error, as another tester (a model) showed. It now stays at or above the node's estimate of the cluster time.

A forward step of most clocks during the call still made the start late by its size. A node now lists such steps, and the library subtracts them too. A node that has started since the step cannot, which remains a known issue.

**Tests.** `FeedClockTest`, `test_subtracts_only_the_clock_steps_since_its_call`, `test_dates_its_call_by_the_first_node_time` and `test_starts_at_the_call_although_an_archiver_answers_later` in `tests/conformance`, `tests/archive/test_feed_start.py`, `tests/python/test_feed.py`,
and the tests of the trailing clock in `ClockGuardTest`.

**Cost.** Three new fields, so the fix needs a new library, archiver and node. The start is early by the travel time of the node's answer, and by the lead of a fast clock that the stamps follow. A node that hears no majority of sites refuses to start a feed without a cursor,
and the library asks the next. A feed that starts before the archive does fails, like one with such a cursor.
