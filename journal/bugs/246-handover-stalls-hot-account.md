# 246: Every change of leader stops a hot read-modify-write account for 6 s

**Found by** an independent tester (a model), with `chain` and a planned stop.

**Cause.** A shard that hands over cannot decide, so for 0.3 s each credit made the merchant's shard a participant. A participant holds its exclusive lock for a
round trip. Hundreds of such pieces queued, ran at 5 to 14 a second, and stayed queued after their deciders had given up.

**Fix of the trigger.** `rank_decider` keeps a contended shard as the decider during its handover, and the origin waits for the next term. A new leader also starts
from its predecessor's list of hot partitions, instead of publishing an empty one.

**Fix of the kind.** The same queue formed without any handover, in the half second before a suddenly hot account was known to be hot: in the simulator,
274 of 1,500 credits were aborted, and the slowest took 5.4 s.

- A piece that has waited for locks plans them again. An origin chooses its decider anew, in place. A participant compares its own rate with that of the decider,
  which the origin sends, and aborts if it is over twice as hot. The retry then makes it the decider. A time limit would have needed no new field, but it would
  repeat attempts whose plan cannot improve, such as those with two hot keys.
- A decider tells its abort to the participants that have not voted, and their pieces leave the queue.

**Tests.** `HotChainRecovery.*` and `AbortedAttempt.LeavesTheLockQueueOfAParticipant`. Without the fix, two handovers aborted 1,258 of 2,500 credits.

**Cost.** Exact accesses to a partition with five or more a second wait for the end of its shard's handover. Cluster version 6 adds a byte to `PrepareRequest`;
until `finalize-upgrade`, only origins plan again.
