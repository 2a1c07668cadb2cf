# Bug 114: an abandoned snapshot got all new data refused for five minutes

**Found by** an independent tester (a model) of the fix of [bug 96](96-catch-up-leaves-only-garbage.md), which had made it likely.

**Symptom.** A follower that was short of space received a snapshot. The third copy restarted, so the follower caught up from the log instead. Its disk then stayed low.

**Cause.** Only a timeout removed the partial snapshot, whose files also left no room for a compaction.

**Fix.** When it accepts an epoch, a follower discards its partial snapshot, also one from before its start.

**Tests.** `CatchUpWithSlowSnapshot.FollowerThatCatchesUpFromTheLogDiscardsItsPartialSnapshot` fails without it; `SnapshotTest.ADiscardedTransferLeavesNoTablesAndCanStartAgain`.

**Cost.** A follower that soon needs another snapshot cannot reuse those files.
