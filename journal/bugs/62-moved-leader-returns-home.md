# Bug 62: `move-leader` reports success, and the shard returns home

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** The command named the current leader while that was handing the shard back, and exited with 0.

**Cause.** The request cancelled only another operator's move. The command also took a matching leader for success, whether or not its request had arrived.

**Fix.** The request cancels every handover that a pinned leader would not start, and the command waits until the leader reports `is_pinned`.

**Test.** `LeaderMove.*`, `AdminPollingTest.RepeatsAMoveToTheCurrentLeaderUntilThatHasAcceptedIt`.

**Cost.** One more poll.
