# `retention set` during a clock jump expired everything

**Found by** an independent tester, which was a model. All clocks were two years ahead, and an operator set one prefix to `forever`. All history, ids and results expired, and every later write got `EXPIRED`.

**Cause.** The command put its machine's clock into the policy's `start_clock`, and each new policy raised the shards' trusted clock to it. That was meant as a way to catch up after an outage.
The first policy had no other source for the trusted clock at all. `erase` had the same fault: while an erasure was pending, all earlier results followed the wall clock.

**Fix.** Leaders advance the trusted clock from the cluster's first start, with or without a policy, and log it every 10 s in an epoch that they seal anyway. The command sends the clock that the shards
already trust. Only `--current-time`, which the operator types, moves it further, and never beyond the nodes' own clocks. Results follow the wall clock only once the oldest erasure has waited its whole retention.

**Tests.** `Retention.FirstPolicyAfterARestartIntoAClockJumpExpiresNothingAtOnce`, `PurgeCompletion.NewPolicyStartsAtTheClockThatTheShardsTrust`, `RetentionScheduleTest.ErasureDuringAClockJumpExpiresNoResultAtOnce`.

**Cost.** A record of about 30 bytes per shard every 10 s. After an outage, also a first policy starts late, which `retention show` reports. The program of 0.3.0 still sends its machine's clock.
A jump *after* `erase` still expires the results before that erasure early, because no shard can tell it from an outage, which must not delay the erasure.
