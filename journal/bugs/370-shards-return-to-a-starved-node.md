# 370: shards return to a starved node

**Found** by repeating `bench payments --fault node-starved`, after an earlier run had shown [leaders that oscillate](../decisions/scale-out.md#open).

**Symptom.** On a busy machine at 40,000/s, the other nodes started 11 handovers to the starved one within its 30 s, and it gave most of those shards away again. The slowest provisional answer took 9 to 17 s in two runs. All were confirmed.

**Cause.** The earlier guess was that a node without leaders has punctual heartbeats again. A trace showed delays of 45 to 69 ms at the starved home, and 5 to 11 ms at the leaders that returned to it. The return needed only a
home that was less than eight times slower, while a late leader leaves for a follower that is four times faster. The two ranges overlapped whenever the healthy nodes were busy.

**Fix.** A shard also stays away from a home whose delay exceeds 20 ms and twice its leader's (`HeartbeatDelay::prevents_return`).

**Test.** `StarvedNodes.LeaderOnABusyNodeDoesNotReturnToAStarvedHome` had five handovers instead of one. A repeat of the benchmark, on a less busy machine, had no early return, and its slowest provisional answer took 1.3 s.

**Cost.** The clients of such a home keep a distant leader until it recovers.

**What remains.** A slow node still delays its shards until the first handover, and the transactions that need it as their nearest follower. [Slow servers](../decisions/slow-servers.md) has the designs that were tried against that.
