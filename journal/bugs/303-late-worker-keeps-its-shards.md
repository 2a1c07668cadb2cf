# A late worker kept its shards

**Found** in [the trace of 20 servers](../decisions/where-the-time-goes.md#why-the-last-ones-were-last): the slowest server logged `worker_late` 18 times, and started three handovers.

**Cause.** A handover needs an impairment that has lasted for a round trip and two heartbeats. One limit both began and ended it, so a delay near that limit never lasted.

**Fix.** It ends only at half of the delay, or half of the ratio to the follower's, at which it begins.

**Test.** `StarvedNodes.LeaderMovesAlthoughItsDelayFallsJustBelowTheLimit`.

**Cost.** About a second of starvation now moves a shard to another site, for at least 4 s.
