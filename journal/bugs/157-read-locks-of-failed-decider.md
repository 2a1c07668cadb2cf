# Bug 157: a read that a failed shard decides keeps a healthy key locked

**Found by** an independent tester (a model) of the core.

**Symptom.** A strict read of a shop in Virginia and an account in Tokyo was in flight when Tokyo and Singapore failed, or were partitioned from the other sites. All payments to that shop
were aborted during the outage. Nothing was lost or answered wrongly.

**Cause.** A prepared piece kept its locks until its decider answered.

**Fix.** A participant releases the locks of a read-only attempt, and logs that, when the decider has been silent for an election timeout or has not decided within three seconds. A vote
then no longer proves that the locks were held when the decider read its own keys. So each participant that still has them when it hears from the decider sends the gateway a `LockProof`
with the position of its open epoch, and the gateway confirms the read once all those positions are durable. No clock is involved.

A presumed abort also counts as hearing from the decider. It shows that the attempt has either executed already or never will, and carries a clock that is at least the read's. So a
handover of a participant aborts no read.

The first version let the gateway submit an unproven read again, as it does after a handover. Simulator seed 5037 showed that it then commits with other results than its provisional ones.

**Cost.** The final answer of a cross-shard read now waits for one replication of its participants after the decision. From Virginia, a read of Virginia and Tokyo takes 220 instead of 160 ms
(simulated). Within one region, it takes one more epoch. The provisional answer, and the time for which writers are excluded, are unchanged.

| Option | Objection |
|---|---|
| Release after a timeout, without proofs | Across a partition, the decider may still read its own keys later, and confirm the read. Only a bound on clock drift would exclude that. |
| A lease in stamp order: the decider must read below a clock that the participant passes before it releases | It is serializable, but not in real time. A decider with a slow clock can see a write that began after one that the read missed. |
| Only the leader that logged the prepare may release it | Its word is then proof enough, at no cost. But a successor keeps the lock, and a partition often replaces the participant's leader too. |
| The decider asks the participant's followers for their terms, and they answer the gateway | It should cost nothing beyond the floor. It is a second way to establish a quorum, beside publications, which incarnations make subtle. Not built. |
| No proof if the decider's keys were last written before the first prepare | Reads across shards are mostly of busy accounts. |
| Release once the gateway has given up the send | It fails if the gateway was at a failed site. |
| Validate reads in a second round instead of locking | A read of a busy account would never pass. |

For a transaction that writes, the decider may have committed, so its locks must stay, including those on the keys and request ids that it has only checked.

**Tests.** `ReadLocks.*` in `tests/scenarios/read_locks_test.cc`. They replace `FailedShard.ExpectedFailureIfAnUndecidedReadHasLockedAHealthyKey`, whose faults the first one keeps.
