# Bug 97: the leaders of a worker got unequal shares of the memory for packets

**Found by** the simulator, in seed 3407328 of `2273646`.

**Symptom.** With a full pool, one of a worker's three leaders replicated 2,700 epochs while the others replicated 7,800 each. Its confirmations fell ever further behind.

**Cause.** The rotation of [bug 85](85-first-shard-takes-packet-memory.md) also counted followers, which send no epochs. A leader was first once for itself, and once for each follower directly before it. The shares were 1, 3 and 3 of 7.

**Fix.** The rotation goes from leader to leader.

**Test.** `SaturatedLink.LeadersWithEqualBacklogsGetEqualShares`: 48 and 15 epochs without the fix, 31 and 37 with it. The seed passes too. It was not tried on real processes.

**Cost.** None seen.
