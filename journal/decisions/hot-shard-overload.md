# Overload of a hot shard

## Problem

Offered 140,000 credits a second, one merchant's shard confirmed 74,000 to 102,000, and less than at 100,000. Admission limits what starts on a worker, but the pieces of
a hot shard start on all the others. Their queue grew until the shard's replication looked late. A lagging shard stops deciding, and must then lock and prepare each credit, which costs it more.

## Options

| Option | Objection |
|---|---|
| Let a lagging hot shard decide | It confirmed 130,000/s, but the queue still grows without bound, and a shard whose replication really is slow would spread its lag. |
| Refuse pieces on arrival | Each refusal costs the hot worker time, wastes the origin's prepare and revokes a provisional answer. |
| Origins limit their open attempts by the delay of decisions | Lock waits and a lagging participant delay decisions too, and would cause refusals. |
| The shard publishes a rate for each origin | It needs counts for each origin, and an estimate of which ones are limited. |
| **The shard publishes a share to refuse** | Chosen. Only this one was built. |

## Design

At each heartbeat, the worker takes the least time for which its transaction packets waited during the interval. If that is 40 ms, it starts to publish a `PieceLimit` for its busiest shards.
The admitted rate is its measured capacity, less what drains the delay above 15 ms within 0.6 s. A controller that only adjusted the share would integrate twice and oscillate, because the feedback takes
up to 320 ms. So each piece carries the share under which it was admitted. That gives the offered rate directly, with the clients' resends in it.

`lag_isolation` is unchanged: the queue stays below the delay that counts as lag.

## Results

`PieceThrottleTest` closes the loop over the five sites' delays. At 1.1 to 10 times the capacity, the worker stays over 98% busy with a queue under 30 ms.

`merchant` ran for 6 s on 2 million accounts, with `--timeout 4`, on 32 cores whose host was contended. Each figure is one run.

| Offered per second | Confirmed without the throttle | With it | Median excess of the confirmed, with it |
|---|---|---|---|
| 250,000 | 73,000 | 162,000 | 45 ms |
| 350,000 | | 154,000 | 65 ms |
| 500,000 | 99,000 | 172,000 | 45 ms |

The second build also has [the cheaper commit path](commit-path.md), which saves the hot worker about a fifth. No run had an election. Without the throttle, up to 10,000 sends ended with `vote_timeout`; with it, all failed sends were refusals.

**The target of 300,000/s is missed.** The hot worker needs 3.8 to 5 us per credit in the replay, of which about a third is the decider's side of the commit and the rest is resolving, applying and its other replicas.

Another 37,000 to 57,000 requests a second were answered provisionally and then reached the client's timeout. Probably the library had resent them just before it, so the shard executed about 205,000 a second.
