# 262: One cut link leaves the payments in flight unknown

**Found by** an independent tester (a model). After a cut between two sites, 11 or 12 payments hung for 10 s and ended unknown, although a relay worked 0.8 s later.

**Cause.** Only new messages take the relay. Those in the direct session stay there, and no leader changes.

**Fix.** A new relay counts as a change of route, like the new session of [bug 222](222-session-reset-strands-requests.md).

**Test.** `RouteChange.RelayEndsTheSendsThatPrecedeIt`. In the tester's script, all 1,600 payments now commit in time.

**Cost.** As for bug 222.
