# Bug 244: the feed overruns its timeouts

**Found by** an independent tester (a model) of the clients.

**Symptom.** With all archivers paused, a timeout of 10 s took 25 s. In TypeScript, a failover timeout above 24.8 days made every server count as silent.

**Cause.** The timeout was checked only after a whole round over the addresses. `setTimeout` replaces a delay above 2^31 ms by 1 ms.

**Fix.** The timeout is checked after each failed attempt. It counts from the end of the last stream, so that a long wait for a large batch does not use it up. A stream that fails as `UNAVAILABLE` at the cursor of the previous such failure does not restart it, or a lasting error after the first batch would be retried for ever. A stalled stream ends as `ABORTED`, so consumers still wait for a shard's leader. TypeScript's timer is at most a day.

**Test.** `test_gives_up_at_its_timeout_if_a_node_no_longer_names_the_archivers`, `test_gives_up_after_its_timeout_at_the_end_of_one_more_list`, `test_silent_servers_do_not_hide_a_working_archiver`, `test_gives_up_if_every_stream_fails_at_the_same_cursor` and `test_a_very_long_failover_timeout_does_not_overflow` in `tests/conformance`.

**A regression.** The first fix gave up at the first failure after the timeout. Another tester (a model) froze a site with three archivers: they used up the 10 s, and the consumer failed without trying a healthy one.
Now a consumer drops its old list at the timeout and asks the nodes again, which forget an archiver after 10 s. It fails at the end of the new list, or once every node has failed.

**Cost.** Each silent node, and each silent archiver that still announces itself, can add 5 s to the timeout.
