# 248: A split pauses its partitions for seconds

**Found by** an independent tester (a model), under load. **Not fixed.**

**Symptom.** With ten nodes at 200,000 payments a second, a child paused for 0.7 to 2.4 s, and some outcomes stayed unknown.

**Causes**, as the tester traced them. A fork takes about 24 serial syncs while its partitions are fenced. And the child's first election failed in 19 of 112 splits: a node without the replica grants the pre-vote as an arbiter,
and then creates the replica with a new process id, so its vote is discarded.

**Test.** `SplitWithSlowForks.ExpectedFailureOfTheFirstElectionOfAChild` shows a failed election without any fault. With forks of up to 200, 400 and 800 ms, 1, 1 and 2 of 15 simulated splits needed a second election, and paused up to about a second longer.
With 20 ms, none did. That fits the tester's cause, but these runs were not traced. No test shows the syncs or the unknown outcomes.
