# Bug 150: `move-leader --endpoint` reports a completed move as a timeout

**Found by** an independent tester (a model) of the clients.

**Symptom.** If no endpoint was the target, the shard moved, but the command exited with 1 after its timeout. It did the same against nodes of `2334fa5`.

**Cause.** The fix of bug 62 waits for `is_pinned` in the leader's status. The command had that status only if the leader was an endpoint, and earlier releases never set the field.

**Fix.** Once the target leads, the command gets its address from `Describe` and queries it. A node of version 0.1.0 confirms a move by leading after a request was sent, so bug 62 remains on those nodes.

`compare-replicas` also needed nodes that it did not query, and waited for its timeout of 10 minutes. It now names the missing replicas at once. The verdict of `status` covers only its endpoints, as documented.

**Test.** `SingleEndpointTest.*`, `AdminClientTest.MovesToALeaderWhoseReleaseDoesNotReportPinning`.

**Cost.** The target's advertised client address must be reachable. Otherwise the command fails, and says that the target leads but cannot confirm the move. No other node knows whether a leader is pinned.
