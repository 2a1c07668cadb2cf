# Replicas that run but cannot work

## Problems

A leader handed over for three separate reasons, each with its own test, and only a late worker had a backoff. Nothing noticed blocked
reads: a leader confirmed no uncached read for 41 s. A site whose links were delayed by 600 ms lost its shards by election, got them back
a second later, and lost them again: 13 terms in 45 s.

## One rule

Each replica names at most one impairment per heartbeat. An impaired leader hands over to a fit follower, and a replica is fit after 4 s
without one, doubling to 64 s if it relapses as a leader. The delayed site now costs one election, and keeps no shard while it is slow.

| Choice | Alternative, and why not |
|---|---|
| The state of pending reads lives in the replica, not the leader | After a handover the replica has no new reads, so it would look well. A blocked point read stays pending, and keeps it away. |
| Links are slow relative to their own normal round trip | Comparing with a follower's round trips would move a shard away from a home that is simply remote. A lasting delay becomes normal at 2 ms a second, and the shard then returns. |
| The threshold is a whole election timeout | With half of one, five equally starved nodes inflated each other's round trips and made six handovers. |
| Stalled replication and a late worker count only beside a fit follower | Otherwise every node of an overloaded cluster would report itself. |

## Elections with 4,096 shards

Each cut table made the tracker visit 256 buckets of every shard, and each announced handover drew one message from every leader. Both
were quadratic in the shard count. Tables that arrive together now share one pass over the shards that have waiters, and a worker
acknowledges for all its leaders in one message. The p99 of unaffected deposits after a crash fell from about 500 ms to 99 ms, with one
election per shard. Most of the remaining start time was the directory syncs of `init`, which now run for all nodes at once.

## Pauses with the heartbeat's period

`node-starved` pauses a node for 90 ms of every 100. At 250,000 a second it kept its shards, and 1.25 million of 11.2 million requests were not confirmed. The delay was sampled only at heartbeats, which have the same
period, so it depended on the phase: in the simulator three of five phases went unnoticed. A sample is now the worst delay of any timer in the interval. That alone was not enough, since a worker that waits for input
has no timer, so one that has just sealed an epoch also sets a timer for a quarter of the interval.
One run of 54463bfe then confirmed all 11.2 million requests. The slowest took 9.4 s, so the handovers of a starved node are still slow.

## Where the shards of a starved node go

Two runs of `node-starved` at 100,000 a second, on a busy machine, show where the slowest requests spend their 10 to 14 s. The node reported its impairment after 4 to 5 s, and the handovers took another 1 to 5 s, because their
acknowledgements wait behind the node's backlog. Its clients left after about 3.5 s. All 13 shards then went to the first follower, which refused 67,000 to 92,000 sends of the backlog, and the paced resends took the rest of the time.

A late worker now divides its node's shards by load, as a failure or a planned stop does (`NodeWithFourShards.StarvedNodeUsesBothFollowers`). One run then had 52,000 refusals and a slowest request of 9.8 s,
which is within the spread of the earlier runs. The detection was not made faster, because it would then also fire on a machine that is merely busy.
