# Bug 193: a feed without a cursor skips its first transactions

**Found by** an independent tester (a model) of the clients.

**Symptom.** With the nearest archiver paused, all consumers lacked the payments of their first 5 s. In Python and TypeScript, the feed also started only at its first iteration.

**Cause.** Each attempt asked for the present, and the archiver that finally answered chose its own.

**Fix.** The request says when the application called. [The decision](../decisions/feed-start-and-failover.md) has the alternatives.

**Test.** `test_starts_at_the_call_although_an_archiver_answers_later` in `tests/conformance`, `tests/python/test_feed.py` and `StartClockTest`.

**A regression.** Another tester (a model) set a consumer's clock back by 8 s, and got deposits from before its call. A node's list of archivers now has the node's time, and the library dates its call by that.
`test_dates_its_call_by_the_clock_of_the_node` shows it.

**A second regression.** A third tester (a model) set one node's clock 30 s ahead, and a feed through it skipped payments that were sent after the call. A slow node repeated history, and so did a node 110 ms away, because the library counted the response's travel time as age.
A node now sends its time only if the cluster time is known and its clock error is at most 10 ms. Subtracting the error would give only an upper bound, which can still skip. A library keeps its own time if the node's reading can have been taken between request and response, and otherwise takes the earliest possible start.
`test_keeps_its_own_start_time_if_a_delayed_node_time_agrees` shows the library's part. `test_node_with_a_wrong_clock_sends_no_node_time` shows the node's.

**Cost.** Three new fields, so the fix needs a new library, archiver and node. A feed that starts before the archive does now fails, like one with such a cursor.

**What remains.** If the node sends no time and the consumer's clock is wrong too, the feed starts up to 10 s early, or late by the time that its request waited at the archiver.
A consumer's clock error below the duration of the call to the node is not detected, and shifts the start by at most that error. A larger one starts the feed early by the response's travel time.
A node notices a step of its clock only at its next comparison with the cluster time.

The late start needs three faults at once, and the archiver cannot tell how long a request has waited in its socket. Starting 10 s early whenever the consumer's clock is ahead would repeat history without any pause.
A fix needs a second exchange in all five libraries, and was not built. `StartClockTest.ExpectedFailureIfADelayedRequestHasAStartTimeFromTheFuture` shows it.
