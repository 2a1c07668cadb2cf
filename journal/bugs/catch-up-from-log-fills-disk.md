# A catch-up from the log fills the disk

**Found by** an independent tester (a model) of the operator's tools, as a recurrence of bug 31.

**Symptom.** A node was stopped for low disk space, as the manual advises, and missed 900 MiB. On its return it filled its volume, and never started again.

**Cause.** Only snapshots waited for space. Admission cannot limit writes that were admitted while the node was away.

**Fix.** Missed epochs need a credit, which each measurement of the disk renews from the space above the working bytes. Without credit, a small allowance remains, so that a node that is short of space gets over a restart and receives the deletes that free it. New epochs need neither.

**Test.** `CatchUpSpaceScenario.*`.

**Cost.** Such a node stays behind until its volume is enlarged or its disk replaced.

**A bug of the first fix.** An independent tester (a model) of recovery found a follower with 830 MiB free that never caught up on 100 MiB. The allowance of a node that is short of space counted received bytes, and was never renewed.
The second fix counted the measured space, and let such a node use a quarter of it. [Bug 122](122-catch-up-uses-a-quarter.md) replaces both rules.
