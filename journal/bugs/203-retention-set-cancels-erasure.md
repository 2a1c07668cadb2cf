# A longer retention cancelled a pending erasure

**Found by** a design review, and shown by an independent tester; both were models. After `erase` and `retention set --results forever`, the erasure stayed in progress, and look-ups and files kept the value.

**Cause.** The horizon of results followed the current policy, and the erasure's purge waited for that horizon.

**Fix.** Each erasure leaves an `ErasureLimit`: the results up to its clock expire after the retention that the command saw. Leaders log the limits, and pass them on with the settings.
[The decision](../decisions/erasure-deadlines.md) has the alternatives.

**Tests.** `Retention.ErasureKeepsItsDeadlineUnderALongerRetentionAndARestart`, `RetentionScheduleTest.EachErasureKeepsTheRetentionOfItsOwnPolicy` and `test_erasure_under_faults.py`.
The simulator changes the policy between erasures, and requires that each reaches its purge. Its planted bug `erasure_follows_policy` is this one, and failed 17 of 1,000 seeds.

**Cost.** New fields in `RetentionRecord` and `RetentionUpdate`, from cluster version 6 on. Before that, the command refuses the change (`PolicyChange.CannotPostponeAnErasureWhoseDeadlineTheLogLacks`).
