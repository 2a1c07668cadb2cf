# 405: After a corrected jump of the clocks, `restore --at TIME` restores an earlier state

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** All clocks were a day ahead for 4 s. For the next day, every `--at TIME` gave the state at the jump, and exited with 0: a balance of 10 instead of 110.

**Cause.** `TIME` was taken as a stamp, and the stamps stay ahead until real time reaches them.

**Fix.** `check_time_not_skipped` refuses a time if shard 0's log steps over it by at least 10 s, and the store has dated objects with later stamps before it. The error names the instant that had been archived by then, and the last one before the jump.
Choosing the former silently was rejected: it can be a log interval too early, and longer during an outage of the archive.

**Tests.** `PruneTest.ATimeThatTheClustersClockHasSkippedIsRefused` and `NeitherAnOutageNorASlowStoreMakesATimeSkipped`. The tester's script now gets the refusal.

**Cost.** None for tokens and the default instant. A copy of an archive that lacks its modification times is not checked. Neither are the seconds until the first upload after the jump, and the last 10 s that it skipped.
