# 222: After the reset of a peer link, payments in flight hang until their timeout

**Found by** an independent tester (a model), when a node's former certificate expired or was revoked.

**Cause.** A new session drops the frames of the old one. The commit protocol reacted to lost messages only at a change of leader, and none changed, so
gateways waited for `send_timeout` (15 s) and participants for 3 s.

**Fix.** The transport reports a session that follows another. `RouteMonitor` passes that on 200 ms later, when the other end has changed too. The gateway then ends
the sends that started at that node and stay undecided as unknown, so that the library resends them. Participants ask their deciders at once, and deciders shorten their
deadlines. Aborting at once would also have hit the attempts that had already used the new session.

Draining the old session at a reload would have fixed only this trigger, and not [bug 262](262-cut-link-strands-requests.md).

**Tests.** `RouteChange.NewSessionEndsTheSendsOfThePreviousOne` and `HandshakeTest.ReportsOnlyASessionThatFollowsAnother`. In the script, with either trigger, all payments
now commit, the slowest in 0.9 s.

**Cost.** A send that waits for a lock at that node during the reset is resent needlessly.
