# Bug 109: the claims of a commit on three shards outlasted it

**Found by** an independent tester (a model), from the code alone.

**Symptom.** After a contended `transact` call had committed on three or more shards, the next calls on its keys waited until its claims expired.

**Cause.** A claim is found by its transaction's start timestamp. The origin lowers that timestamp for a wide commit, so the commit neither renewed nor ended its claims.

**Fix.** Each piece carries the amount (`LockPlan::priority_boost_us`), and claims use the original timestamp.

**Test.** `AgeClaim.EndsWithACommitOnThreeShards`. **Cost.** One number in each piece's message.
