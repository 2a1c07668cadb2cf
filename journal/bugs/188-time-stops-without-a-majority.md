# 188: The cluster's time stops, and an expired hold is captured

**Found by** two independent testers (models), in three ways: nodes that restart while they hear no majority of sites; the same after
several site losses; and a restart beside one slow clock in a bare majority.

**Symptom.** `Expression.now` stayed at the last logged clock, so a capture 12 s after its hold's expiry committed. A client with a token
from an unreachable shard got `token_timeout` for every write to healthy shards.

**Causes.**

1. The estimate of the cluster time lived only in the process. A restart lost it, and only a majority of sites could give a new one.
2. The evaluator returned the shard's clock as `now` without asking whether the estimate had a bound. Without an estimate, or with the
   interval `[slow clock, correct clock]`, that clock advanced only 1 us per commit.
3. A token waited for that same clock.

**Fix.**

- The local witness keeps the estimate's offset from the monotonic clock, which is valid until a reboot. The next process adopts it once
  any sampled clock agrees with it, so an offset from another time namespace cannot move stamps.
- `ClusterClock::is_reading_bounded` is the one test of the bound: the whole interval is within 1 s of the reading, and some clock that the node
  hears agrees with it (a suspended machine's monotonic clock stops). `Executor::read_time` returns nothing otherwise, and the piece aborts with the
  new cause `time_unknown`. `status` names such a node.
- The same mistake in the other direction: after the clocks of most sites had been ahead, `now` stayed ahead and stood still. Holds expired
  early, and new ones never. A shard whose clock leads the cluster time by over 2 s now aborts too.
- Without a bound, a token is accepted once the clocks of two sites have reached it.

[The decision](../decisions/unknown-time.md) has the options.

**Tests.** `ClusterTime.*`, `ClockGuardTest.EstimateThatNoClockAgreesWithHasNoBound`, `ClockGuardTest.IgnoresASavedOffsetThatNoClockAgreesWith` and
`LocalWitnessTest.KeepsTheClockOffsetUntilAReboot`. `ExpiryThatAReadHasSeenSurvivesAFailoverAndSlowerClocks` expected a rejection at once after a corrected
jump. It now expects the abort, and the rejection once the time has caught up. It still never accepts a commit.

**Left.** The next tester (a model) noted that `status` is healthy while a shard's clock is ahead. Only the cause of the aborts shows that state.

**Cost.** Transactions that read `now` are unavailable while the time is unknown, and after a corrected jump of most clocks for the length of
that jump. Cluster version 6 has the cause; version 5 reports `token_timeout` instead. The witness grows by 16 bytes, which 0.3.0 ignores.
