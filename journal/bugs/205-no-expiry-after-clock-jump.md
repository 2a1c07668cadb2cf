# After a corrected clock jump, nothing new expired

**Found by** an independent tester, which was a model. After all clocks had been a year ahead for 2 s, new history and results did not expire, and no erasure completed.

**Cause.** A shard's clock never runs backwards, so all later stamps were a year ahead. The horizons followed the time of day.

**Fix.** While its clock is ahead, a leader samples it, and ages the samples by the lesser of its monotonic clock's and the time of day's progress. A stamp expires once a sample at or above it is as old as the retention.
[The decision](../decisions/erasure-deadlines.md) has the alternatives.

**Tests.** `Retention.DataExpiresAndErasuresCompleteAfterACorrectedClockJump`, `RetentionScheduleTest.StampsFromTheFutureExpireByElapsedTimeWithFewSamples` and `ClocksThatFallBackExpireNothingEarly`.
`RetentionWorkload` measured ages only in stamps, which made this bug a requirement. It now also accepts an expiry once the retention has passed in true time since the first send that may have committed.

**Cost.** After a jump, records have up to about 100 samples, and data lasts up to a quarter and 2 s longer. Below cluster version 6 the samples are not logged, so each new leader starts to count again.

**A regression of this fix**, found by another model: a row with a correct stamp that was imported after the jump lay below the oldest sample, and expired with it, long before its retention.
The leader now [rejects](254-import-drops-history.md) a put of history if a sample at or above its stamp is more than 2 s older than the row. So newer history cannot be imported under a retention until the time of day reaches the shard's clock.
Lowering the samples' ages instead would let a steady import postpone all expiry and erasures, and cannot help once the horizon has passed the stamp.
A row that was imported without a retention has the same risk, so a new history prefix discards the samples. That restarts the count for all stamps from the future, also for a pending erasure.
`Retention.CopiedHistoryIsRejectedIfAClockSampleWouldExpireItEarly` tests both. It showed that the first version of the check missed the evaluation without keys.

**Not fixed.** Rows of request ids still stay for the length of the jump, without their results if those have a retention or an erasure follows. Their horizon is also compared with the clients' request times, so it cannot follow the stamps.
A second horizon would need each row's request time, which rows omit when it is below the stamp, and new summaries in the manifests.
A later review (a model) found a design for the first part: a leader stores a request time whenever it exceeds the trusted clock, and a row expires once its stamp is below the sampled horizon and its stored time below the ids' horizon.
Rows of earlier leaders lack that time, so the rule also needs a start clock. It was not built: `Horizons` is in the manifests and the archive, and a mistake would make a retry pay twice, whereas the bug costs disk space. `Retention.ExpectedFailureIfAnIdIsStoredAfterACorrectedClockJump` shows it.
