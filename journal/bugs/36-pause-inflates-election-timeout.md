# Bug 36: a pause was followed by an outage of the same length

**Found by** an independent tester (a model) of replication.

**Symptom.** After all nodes had been paused for 20 s, some shards had no leader for another 20 s.

**Cause.** A reply that waited in a socket is a round trip of 20 s. An election timer that was set in the next second kept its deadline when the estimate fell again.

**Fix.** The timer keeps its start and its jitter, and each heartbeat shortens its deadline by the present round trips. A cap on the round trip was rejected, since a link that really is slow needs the long timeout.

**Test.** `ElectionProgress.PauseOfAllNodesCausesNoSecondOutage`.

**Cost.** None.
