# Bug 41: a catch-up without a majority kept all missed epochs in memory

**Found by** an independent tester (a model) of replication.

**Symptom.** A follower that caught up while the third copy was down reached 750 MiB with a budget of 256.

**Cause.** It learned of durability only from the new term's first epoch, which is durable only when it has caught up. So it applied nothing, and counted nothing as backlog.

**Fix.** It takes the durable index from the header of each epoch that it appends, as a start already did.

**Test.** `ElectionProgress.FollowerThatRestoresTheMajorityAppliesEpochsAsTheyArrive`. The tester's script peaks at 77 MiB.

**Cost.** One more decoding of each epoch's header.
