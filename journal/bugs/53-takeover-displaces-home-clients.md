# A fault at one site costs a healthy site's clients their payments

## Who found it, and how it showed

The developers' own fault runs, and then an independent tester (a model) of the records. At 250,000/s, Oregon's clients abandoned up to 130,000 requests in
`site-rejoin` and `node-crash` of Virginia, all refused as `worker_queue`.

## Cause

A script sampled each node's threads and metrics every second, on a machine with 32 cores that ran nothing else. Oregon takes over all 13 of Virginia's shards, and
serves both sites' steady load without a refusal. Its clients were refused only in the one or two seconds in which Virginia's backlog arrived: at the failover in
`node-crash`, and between the heal and the handover in `site-rejoin`. Oregon then used 4.4 of its 5 cores, with up to 106,000 reads a second for a cold cache, and refused up to 970,000 sends a second.

1. The fair queue gave the backlog half of each worker, by estimated cost. The estimate ignores cold reads and the work of refusing, so the other half was less than Oregon's own load.
2. After one refusal a flow may queue only 5 ms, until the worker has spare time. The backlog left none, so each refusal renewed that limit.

A client resends only 5,000 refusals, and abandons the rest.

## Fix

A worker's home shards get seven eighths of it while both groups have sends waiting, however many gateways and clients each has. What the other group gets counts as spare time for the home shards.

| Rejected by reasoning | Objection |
|---|---|
| Spread the failed site's shards over both followers | Its clients fail over to the nearest site, which is 145 ms from the other follower. Two sites would then be exposed to the backlog. |
| A weight by gateway | After a failover, both sites' clients use the same gateway. |
| Strict priority | One bulk loader would stop the shards that its worker has taken over. |
| The gateway refuses further sends after a remote refusal | It would save the leader the work of refusing, but multiplies the refusals of a short burst. |

## Measurements

`tideline bench payments --rate 250000 --accounts 40000000`, with `--fault site-rejoin --fault-duration 15 --generators-per-site 4 --duration 26` or `--tls --fault node-crash`.
Oregon's abandoned requests in three runs, with its refused sends in parentheses. Frankfurt, Tokyo and Singapore had neither, and every audit passed.

| Code | `site-rejoin` | `node-crash` |
|---|---|---|
| `65a2e82` | 13,427 (33,474), 3,317 (23,372), 0 (0) | 0 (4,980), 1,684 (6,713), 0 (3,050) |
| The weight alone, on a contended host | 4,638 (24,690), 0 (0), 0 (11,659) | 0 (1,702), 0 (0), 0 (1,160) |
| **Both changes** | 0 (10,232), 0 (6,726), 0 (423) | 0 (0), 0 (0), 0 (0) |
| **`fabc009`**, which has both, on another quiet host | 0 (0), 0 (0), 0 (0) | 0 (0), 0 (0), 0 (0) |
| `e504506`, on a host that lost three to five cores to other tenants | 0, 39,646, 0 | 16,416, 0, 38,460 |
| **`90606a9`**, on a quiet host | 0, 0, 0 | 0, 0, 0 |

The run that abandoned 4,638 lost three cores to other tenants. Oregon needs nearly all of its five cores for the backlog, so the fix does not hold under such contention, which the README's limits state. The last two rows did not record the refusals. In `site-rejoin`, Oregon's clients can still have sends refused, and
resend them. The likely reason is the work of refusing the backlog, which no share covers. One run of the third row had no normal latency before its end.
With `fabc009`, latency was normal 3.3, 3.6 and 7.1 s after `site-rejoin`, and 4.5, 7.0 and 4.3 s after `node-crash`, so two runs missed the target of 5 s.

## Tests and cost

`TakeoverWithSlowWorkers` replaces a reproduction that needed a quiet machine, and skipped otherwise. `FairQueueTest` has one test for each change.
Its first test also passes if no shard is marked as taken over. `HomeShardGetsSevenEighthsOfASaturatedWorker` saturates the worker with both loads, and fails without the mark or without the weight.

The failed site's clients lose the difference: in `node-crash` they abandoned 22,000 to 31,000 requests, against 14,000 to 26,000. While a node's home shards are overloaded,
a shard that an operator has moved to it gets the lower share too.
