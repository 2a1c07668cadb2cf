# History that is written while all clocks are behind expires early

**Found by** an independent tester, which was a model. The row expired after half of its retention once the clocks were corrected. Release 0.3.0 does the same.

**Cause.** A shard's clock never runs backwards, so the stamps stand still at the time when the clocks fell back. After the correction, the trusted clock catches up at twice the speed of real time.
That is within the manual's limit on the speed of expiry, but the data does not last its retention.

**Not fixed.** The stamps understate their time, so the shard would have to log the interval in which its clock stood still, and hold its horizons below it.
`Retention.ExpectedFailureIfHistoryIsWrittenWhileAllClocksAreBehind` shows it.
