# History that is written while all clocks are behind expires early

**Found by** an independent tester, which was a model. The row expired after half of its retention once the clocks were corrected. Release 0.3.0 does the same.

**Cause.** Stamps understate the time while the clocks are behind. After the correction, the trusted clock catches up at twice the speed of real time, and passes them early.
The same held for stamps that stand still because a node does not know the time, and for results.

**Fix.** A leader logs a sample of its shard's clock while the time of day is behind the trusted clock, when it jumps ahead, and when a transaction is stamped while it is unknown.
For one retention after a sample, the horizons of history and results advance from it no faster than real time. [The decision](../decisions/late-stamps.md) has the alternatives.

A second tester (a model) corrected five clocks one at a time, and rows still expired after 19 s of 30: another node's stamp made a shard's clock jump before its leader's time of day did.
A jump of the shard's clock now causes a sample too.

A correction while a shard had no leader still expired rows early, because it looks like an outage. Now the interval from a shard's last clock to a new leader's first time of day counts as a jump, if it exceeds 2 s.
An epoch that logs a jump also has its sample, since the next leader could not detect that jump.

**Tests.** `LateStamps.*` in `tests/scenarios/retention_test.cc`, `RetentionScheduleTest.MergedLateStampSamplesKeepEveryStampForItsRetention` and `DelayOfRepeatedOutagesDoesNotAccumulate`.
No test aims at a crash between the epoch of a jump and the next heartbeat.
With three real nodes under libfaketime and a retention of 30 s, a row lasted as follows, in one run each:

| Clocks | Before | After |
|---|---|---|
| A day behind, corrected while the nodes run | 16.8 s | 32.2 s |
| A day behind, corrected during a restart of all nodes | 15.7 s | 31.2 s |
| 12 s behind, corrected after the stamps had resumed | 18.4 s | 30.5 s |
| 12 s behind, corrected after a crash of all nodes | 18.3 s | 30.9 s |

**Cost.** Up to 32 samples in `RetentionRecord`, from cluster version 6 on. Before `finalize-upgrade`, a new leader forgets them.
An outage of a shard delays the expiry of its earlier history and results by its length, and each later change of leader adds up to 10 s. `--current-time` does not shorten that, but a shorter retention does. Erasures keep their deadlines.

**Not covered.** A restored cluster has no samples, so the first retention there counts by the stamps, as its preview prints. By reading, a split's child misses a jump that falls into the epoch of the split's record.
