# Bug 411: a feed without a cursor skips the commits of a rebooted node with a slow clock

**Found by** a tester (a model) of the clients.

**Symptom.** A node rebooted with a clock 30 s behind, and was cut from two sites. Three of five feeds lacked a commit of its shard that began after their call.

**Cause.** That node cannot tell its slow clock from two fast ones, so only the messages of other nodes advance its stamps. They trailed by about 0.2 s, but the other nodes reported the true time as one that all stamps had reached.

**Fix.** A node reports a time 1 s earlier while any active node is silent, or follows a clock behind its estimate. The late node's own time is no alternative, because it is wrong by any amount, and some nodes do not hear it.

**Tests.** `ClockGuardTest.SilentNodeOrOneThatFollowsASlowClockMayHaveLateStamps` and `test_starts_a_second_early_while_a_node_is_silent`.

**Cost.** While a node is down or cut off, such a feed repeats the last second.

**Two more cases**, found by another tester (a model), with two sites cut off that hold the majority of a shard:

- The other three sites had a corrected jump. A node without a copy of that shard reported the lead of its own replicas, and its feed skipped. A node now ignores that lead while any node is silent.
  That exposed a false alarm: after a step back, the estimate stays above the true time, so healthy peers counted as late. They are now compared with the leading clock too.
  `FeedClockTest.CallWhileANodeIsSilentIgnoresTheLeadOfTheOtherStamps` tests it.
- **Open.** Both sites had rebooted, one with a slow clock. Their stamps stood still, 6.7 s behind at the commit, and all five feeds skipped it. No margin covers a lag that grows with the cut.
  The time would have to stop while a shard's majority is silent. Every feed that starts in such an outage would then repeat all commits since its beginning, also with correct clocks, so that was not built.
  `FeedClockTest.ExpectedFailureIfTheCopiesOfAShardRebootAndAreCutOff` shows it.
