# The fixed cost of an epoch

## The problem

At 250,000 transactions a second, an epoch has 4.7 transactions. `tideline-replay --rate 250000 --tick 0.6` then shows 19 to 25 us of worker time per transaction.

## What a profile shows

These are shares of the measured thread in one run of `perf`, on a busy machine.

| Work | Share |
|---|---|
| `DurabilityTracker`: publications, watermarks, waiters | 9% |
| Packing and unpacking records, and `LogState` | 14% |
| Decoding and dispatching `Append` and `Publications` | 2% |

No function exceeds 4%. The time is in the first access to each shard's state, probably because it leaves the cache between two ticks. The replay overstates that, since its 20 workers share one core's cache.

## Options

| Option | Result |
|---|---|
| One `Append`, log record and publication per worker and follower | Not built. A worker already sends one packet per node, one `Publications` and one log batch per iteration. Merging the messages inside them saves part of the 2%, and every shard's state is still touched. |
| Leaders apply in batches of 20 ms, like followers | No gain: 20.5, 21.8 and 21.5 us against 20.6, 24.8 and 19.2 in concurrent pairs on a busy machine, and 9.2 against 6.2 in one pair at 250,000 a second on 15 shards. It also delays local reads. Reverted. |
| Heartbeats of idle shards inside the [beacon](fast-failover.md) | Not built. The network thread sends beacons, so they cannot show that a shard's worker runs. `LeaderStatus` also carries the shard's clock, and the followers' probes bound their staleness. |

What remains is to seal fewer epochs, by longer ticks or fewer shards, which costs latency, or to keep each shard's hot state in fewer cache lines.
