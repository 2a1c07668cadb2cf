# The backlog of an outage

## Problem

One node's crash at 250,000/s made its clients abandon 13,000 to 26,000 payments, with most of the machine idle. A second of arrivals reached the new leader at once, and its workers refused them.
The [resend budget](admission.md#the-resend-budget) then allowed 5,000 resends, and ended every further request, although each had 19 s left.

The budget exists because unlimited resends halve the throughput of a lasting overload. It could not tell that from a burst.

## Options

Only the last was built.

| Option | Objection |
|---|---|
| A larger token bucket | A lasting overload collapses for as long as the tokens last, and confirmations take minutes to restore them. |
| Exponential backoff for each request | The rate of resends grows with the backlog: 150,000 waiting requests cause about 100,000 resends a second. |
| The node schedules resends through `retry_after_ms` | It needs no logic in the libraries, but the node must predict its spare capacity seconds ahead. |
| The node queues the sends | Its memory is bounded, and a client that fails over takes its backlog along. |
| A congestion window of resends in flight | It works, but needs a slot for each request, in five libraries. |
| **Credit from confirmations** | |

A confirmation adds one credit, a resend takes one, and a refusal takes 32. Credit stays within ±1,024. Without refusals, the rate of sends grows by the arrival rate in each round trip, until the
backlog is gone or about 3% are refused. The negative range matters: refusals come in bursts, and with a floor of 0 the confirmations between two bursts would be spent at once.
A client with fewer than 256 requests in flight needs no credit, or one without new arrivals would never resend.

`resend_budget` now bounds the number of waiting requests. Its default is 60% of `max_pending_requests`, so one overloaded shard cannot block `submit` for the others.

The cost: in a lasting overload, the first `resend_budget` refusals reach their caller at the timeout instead of at once, and the backlog is worked off after the overload.

The first version resent the oldest request first, however little time it had left. With `merchant` at two to three times its capacity and a timeout of 4 s, 220,000 to 340,000 requests then executed, timed out
in flight and ended as unknown. So a request without effect now ends as refused once less than a second, or a quarter of its timeout, remains.

## An overload is no backlog

That cost was [bug 250](../bugs/250-refused-requests-wait-for-seconds.md). A refusal now takes 4 credits, so resends pause only above 20% refusals, and a backlog that keeps growing is ended.

| Option | Verdict |
|---|---|
| End every refused request after 1 s | It abandons the backlog of an outage, which takes longer to drain. In an overload, every refusal would still come a second late. Not built. |
| End a backlog that does not shrink | A caller with a fixed number of requests in flight has such a backlog, and would get refusals that it never had. Not built. |
| Decide by the cause, `worker_queue` | A saturated disk is a lasting overload too. Not built. |
| End a backlog whose client sets a new peak of unfinished requests in nine intervals of 250 ms | Built first. A start of 3 s at the capacity abandoned 41,000 transfers, although the p99 excess was under 1 s. |
| **That, once a request has also waited 2 s** | The second rule. It lasts until nothing has been refused for 500 ms. |

Four more rules came from runs that failed:

- A node refuses nothing for up to a second while its queue shrinks. The client probably took that for the end, collected another 2 s of surplus, and `payments` was normal only 3.5 s after the overload. So for 3 s
  after an overload, 0.5 s of growth renews it. A longer hold was rejected by reasoning: occasional refusals after the overload would prolong it for ever.
- At 3,000,000/s the generators reached their own bound of 200,000 requests within 2 s. The backlog then set no new peak and stayed below the budget: 160,000 requests ended unknown, and the run never recovered.
  Any application may have such a bound, so half of the budget now counts as growth. The generators' bound became the library's default of 250,000.
- On 20 servers, one that lost half of its cores for 5 to 10 s caused 18,000 and 78,000 abandoned requests, which used to be confirmed late. A client cannot tell that from a slight overload, except by
  its duration. So the growth must now last 3 s if the backlog is half of the confirmations since it began, and otherwise 12 s. That case was repeated only as a unit test.
- An isolated node refuses sends once its memory is full, and `site-rejoin` abandoned 14,578 requests during the isolation. Growth now counts only once something is confirmed.

Single runs of `--fault overload` on six cores of a busy machine, with `--workers 1 --shards 15`:

| Workload and base rate | Version | Confirmed per second in the overload | Refusals answered in, p50; p99 in ms | Excess of the admitted, p50; p99 | Normal after |
|---|---|---|---|---|---|
| `transfers`, 200,000/s | `356132f5` | 155,000 | 29; 7,012 | 533; 18,088 | Never; the base rate was near the capacity too |
| `transfers`, 160,000/s | The first rule | 171,000 | 112; 2,228 | 199; 2,228 | 0.75 s |
| `payments`, 190,000/s | The second rule | 273,000 | 74; 2,556 | 180; 2,916 | 3.5 s |
| `merchant`, 130,000/s | The same | 200,000 | 100; 2,523 | 152; 1,901 | 1 s, with one later peak of 77 ms |

The final rules, on the same cores with a timeout of 5 s. The base rates were at or above the capacity, so the seconds around the overload show that capacity, and latency was never low:

| Workload and base rate | Confirmed per second before; in the overload; after | Unknown | Refusals, p50; p99 in ms | Admitted, p50; p99 | The backlog was gone after |
|---|---|---|---|---|---|
| `payments`, 220,000/s | 201,000; 197,000; 214,000 | 0 | 46; 3,867 | 373; 3,801 | Under 2 s |
| `transfers`, 170,000/s | 177,000; 178,000; 165,000 | 0 | 34; 3,146 | 199; 3,080 | Under 2 s |
| `merchant`, 170,000/s | 129,000; 144,000; 157,000 | 0 | 33; 3,506 | 176; 1,573 | Under 2 s |

**The target of 95% is neither shown nor refuted**, because the machine's other load moves the capacity by more than 5%. On 32 quiet cores, `merchant` confirmed 233,000/s of 550,000 under the second rule. The run at 3,000,000/s
was not repeated. On five busy cores, `transfers` confirmed 153,000, 143,000 and 152,000/s of 180,000, 220,000 and 450,000.

Faults that must not count as an overload, one run each of `payments` on the six cores:

| Fault | Rate | Unconfirmed |
|---|---|---|
| `node-starved` for 15 s, `slow-shard`, `cold-start`, `node-crash` | 70,000/s | None |
| `site-rejoin` | 40,000/s | None |
| `site-rejoin` | 70,000/s | 42,265 after the site's return, probably by the budget and the timeout. `356132f5` had 27,812, most of them dropped by the generator. |

## A silent node

A machine that loses power closes no connection, so its clients waited a whole `failover_timeout`. Halving the default would start probes after 167 ms, which a healthy cross-region payment takes.
But a working node sends provisional answers within milliseconds. So time without any message counts twice, and requests still move only to a node that has confirmed a probe.
The first version failed `OwnBacklogCausesNoFailover`, because a client's own backlog silences its connection too. Silence now counts twice only while a second connection has not opened.
The second version changed nothing, because the silent node still counted as confirming and was chosen again. `test_dead_node_is_left_before_the_failover_timeout` covers that.

## Measurements

`payments --rate 250000 --tls --fault node-crash` with 40 million accounts on 32 quiet cores, three alternating runs. Both changes were measured together, before any change to the nodes' failover or admission.

| | Before | After |
|---|---|---|
| Abandoned | 18,467, 20,129 and 26,169 | 0 in each run |
| Refusals | 40,046 to 47,350 | 19,745 to 37,888 |
| Rollbacks | 11,158 to 11,685 | 16,874 to 19,337 |
| p99 excess of the run | 590 to 1,016 ms | 434 to 623 ms |

Rollbacks rose because the clients now resend while the shards still have no leader. The slowest request took 3.4 s, after a `vote_timeout`.

## Replaced tests

`ResendBudgetCoversBurstAndRefills` tested the token bucket, and is now `PacerResendsOncePerConfirmationAfterRefusalsEnd`. `test_resend_budget_ends_refused_requests` counts waiting requests
instead of resends, and `test_refused_request_waits_for_confirmations` checks the exact pace in all five libraries.
