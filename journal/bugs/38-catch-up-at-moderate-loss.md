# Bug 38, first half: a follower never caught up at 8% loss

**Found by** an independent tester (a model) of replication.

**Symptom.** After a cut of 5 s on a link with 10% loss, a follower fell further behind for ever, although it had kept up before.

**Cause.** The backlog pacer took every 50 ms interval that delivered under 90% for congestion. At its lowest rate an interval has five datagrams,
so one loss sufficed. The rate controller had the same mistake at 15%, and then limited the whole link to 1 MB/s (K30).

**Fix.** Both have a `RandomLossFilter`. After a reduction below the delivery rate, the path cannot be overflowing, so the loss of the next 128
datagrams is random. Intervals are then judged as if that loss, plus two standard deviations, had not occurred. Between reductions the estimate can
only fall, because a rise may be congestion. Each has its own filter, since a reduction of the pacer does not lower live traffic.

Rejected:
- A higher threshold only moves the loss at which a catch-up stops.
- Counting loss only behind a queue ignores policers, which have none. `PolicerIsNotTakenForRandomLoss` guards that.
- Moving a follower that the majority needs to the replication lane would leave snapshots, and the time before the second failure, as they were.

**Tests.** `RandomLossTest` in `tests/net`, at 5 to 40% loss: 28 of its 42 cases failed before. The tester's script passed three times at 10% and once at 25%.

**Cost.** The first loss above the thresholds still lowers the rate until it is measured. On a link with random loss, an overflow needs more loss to be noticed.
