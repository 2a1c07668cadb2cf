# Bug 250: refused requests waited for seconds, and many ended unknown

**Found by** a tester (a model) of faults under heavy load, and by a comparison of two releases on one machine.

**How it showed.** `merchant` at 3% above its capacity had a p99 of 7 s. At 2,500,000/s, 161,000 to 575,000 `payments` ended unknown, and the generators dropped millions. After an overload,
latency stayed at seconds until the backlog had reached its timeout.

**Cause.** All five libraries kept a refused request until shortly before its timeout, and could not tell a burst from an overload.

- They resent nothing while over 3% of the sends were refused, so a slight overload starved the refused requests.
- They resent the oldest first, with as little as a second left. Those sends executed and timed out.
- The backlog of up to 150,000 requests a client kept the cluster saturated after the overload.

**Fix.** Resends pause only above 20% refusals. Once a backlog has grown for 3 s (a small one, for 12 s) and a request has waited for 2 s, refused requests without effect end at once, until the refusals stop.
[The decision](../decisions/backlog-in-clients.md#an-overload-is-no-backlog) has the rule and the measurements.

**Tests.** `ResendPacerTest` replaces `ExpectedFailureOfPacerAtFourPercentRefusals`. `test_refused_requests_end_once_their_backlog_keeps_growing` runs on all five libraries.
`test_refused_request_waits_for_confirmations` still checks the exact pace, with the new cost of a refusal.

**Cost.** A shortage that lasts longer than that now reaches the caller as refusals. Before, those requests were confirmed late. A `resend_budget` of 1,000,000 or more keeps the old behaviour.

**What remains.** The requests of the first 3 s of an overload still wait. In a slight one, some wait for 2 s or more until its twelfth second. A client with at most 256 unfinished requests is exempt, as before, so a fleet of small clients is slowed only by `retry_after_ms`.
