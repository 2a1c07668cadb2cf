# Bug 157: a read that a failed shard decides keeps a healthy key locked (open)

**Found by** an independent tester (a model) of the core.

**Symptom.** A strict read of a shop in Virginia and an account in Tokyo was in flight when Tokyo and Singapore failed. All payments to that shop were aborted during the outage. A transfer in flight likewise blocked
another payer's request with the same id at that shop. Nothing was lost or answered wrongly.

**Cause.** A prepared piece keeps its locks until its decider answers, and that shard had no majority.

**Not fixed.** These were considered, and none was built:

| Option | Objection |
|---|---|
| Release read locks after a timeout | Across a partition, the decider may still read its own keys later, and confirm the read. Only a bound on clock drift would exclude that, and strict transactions rely on none. |
| Release them once the gateway has given up the send | Later writers must follow the read in stamp order, and only the decision has its clock. It also fails if the gateway was at a failed site. |
| Validate reads in a second round instead of locking | A read of a busy account would never pass. |

For a transaction that writes, the decider may have committed, so its locks must stay in any case.

**Test.** `FailedShard.ExpectedFailureIfAnUndecidedReadHasLockedAHealthyKey`.
