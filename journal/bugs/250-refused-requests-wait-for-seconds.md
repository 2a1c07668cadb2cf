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

## The backlog that no node had refused

After that fix, `payments --rate 1200000 --fault overload` on 32 cores was still not normal 9 s after the overload. That run also had millions of `store_backlog` refusals, which were the first suspect. But in six repeats only one had any,
during an episode of [the machine's slow disk](../decisions/disk-contention.md#3-the-disk-slows-down-by-itself), and none recovered. Flushes at full priority changed nothing. The nodes got 1,600,000 sends a second of 2,500,000 to 3,000,000,
and held 250,000, while the 15 generators had up to 3,000,000 unfinished.

| Cause | Fix | Test |
|---|---|---|
| A saturated front end reads a stream more slowly than it fills. The requests that wait for it were never refused, so they neither counted as a backlog nor ended | They count, and in an overload they end after 50 ms, with the node's last cause | `RetryTest.OverloadEndsRequestsThatWaitForSlowStream` |
| Up to 1,800,000 more waited in the streams' buffers, where they cannot be ended | Beside refusals, the client writes at most 500 ms ahead of what the node has read, and 100 ms in an overload | `RetryTest.RequestsWaitInTheClientWhileRefusingNodeLagsBehindItsStream` |
| A confirmation only replaced a request, so without new arrivals a backlog drained at 256 requests per round trip. `merchant` ended with waits of 11 s | Each confirmation since the last refusal permits one more request in flight | `test_confirmations_without_refusals_permit_more_requests_in_flight` |

These are single runs on 32 quiet cores, with 4 million accounts and builds without a profile. All passed their audits, and none had an unknown outcome or an election.

| Base rate | Confirmed per second in the overload | Normal after: first fix only | All three |
|---|---|---|---|
| `payments`, 1,000,000/s | 1,222,000; 1,374,000 | 6.7 s | 1.9 s |
| `transfers`, 700,000/s | 971,000; 973,000 | Within 2 s, until the disk slowed | The same |
| `merchant`, 180,000/s | 241,000; 271,000 | 0.4 s | At once, but one later p99 of 29 ms made it 4.9 s |

The rollbacks without a fault were no elections, but [failovers of clients](371-buffered-stream-starves-other-connections.md).

**Cost.** A caller with the default budget and a backlog of 75,000 now gets refusals sooner. `ResendsOncePerConfirmationAfterRefusalsEnd` checks its credit beside 2,000 requests in flight instead of 256.

**What remains.** The requests of the first 3 s of an overload still wait. In a slight one, some wait for 2 s or more until its twelfth second. A client with at most 256 unfinished requests is exempt, as before, so a fleet of small clients is slowed only by `retry_after_ms`.

The final rules were not run from 1,200,000/s, which exceeded the capacity of these builds, and not three times. Without any refusal, a client recognizes no overload.
