# Bug 90: two ways in which loads of values made no progress

| Found by | Symptom | Cause | Fix |
|---|---|---|---|
| An independent tester (a model) of limits | A read with a scan of 7 MB, checks of 62 MB and 18,000 small gets timed out at every send. | The loader stopped at 64 MiB of values and scanned rows together, but the limit counts only values, and each key once. The evaluation loaded each further key alone, and then restarted. | The loader counts as the limit does. |
| The simulator, in one of about 25,000 new seeds | 44 wide reads were still pending 120 s after all faults had ended. | The overdraft permit was given in the order of arrival. With a queue as long as an attempt lives, each piece got it just before it expired, and its resend went to the end. | The oldest transaction gets it. A resend keeps its age. |

**Tests.** `SchedulerTest.KeysAreReadInBatchesUpToTheLimitOnValues` and `OverdraftTest.OldestTransactionGetsThePermitFirst` fail without the fixes.

**Cost.** Each grant of the permit looks at all its waiters. Guarded operations on one large key still count repeatedly in the loader.
