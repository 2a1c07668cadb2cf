# Bug 340: requests for a shard without a leader delay the same client's other payments

**Found by** an independent tester (a model) of the clients.

**Symptom.** One Go client sent 24,000 adds a second, half of them to shards that had lost their majority for 22 s. Its payments on healthy shards reached a median of 2.6 and 4.8 s in two runs, while another client of the node stayed near 0.1 s.
180,000 and 206,000 of its requests ended as unknown.

**Cause.** A node holds each send for 2 s while its shard has no leader. Those sends and their resends filled the stream's 65,536 slots. The last resend was usually still held at the timeout.

**Fix.** Once a hold has expired and the shard is still unavailable, `LeaderRouter` holds only 256 more sends for it. It aborts the others at once, before any shard has seen them, with the hold as `retry_after_ms`. So they wait in the client, at the same rate of resends.
A failover within 2 s is unchanged. In the same scenario, the median stayed below 0.8 s during the outage, and 27,000 requests were unknown. That was one run, and all were on a saturated machine.

**Test.** `LeaderRouterTest.HoldsFewSendsOnceAShardHasOutlastedTheHold`, which was seen to fail without the bound, and `StreamTest.SendsThatALeaderlessShardNoLongerHoldsGetTheHoldAsTheirRetryHint`, which was seen to fail if the front end drops the hint.

**Cost.** When the shard returns, an aborted request waits up to 2 s for its resend. The first 2 s of an outage can still fill a stream, at over 32,000 sends a second.

**Not changed.** A send that is held at its client's timeout is still unknown. A library could skip a resend in its last 2 s, but with a short timeout that would abort requests that a late leader still commits.
