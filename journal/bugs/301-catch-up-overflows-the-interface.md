# A catch-up to several peers delayed the links to all others

**Found** by a developer, a model, on [20 servers](../decisions/slow-servers.md#what-a-lost-site-costs): after a site's return, requests between healthy servers took up to 5.8 s.

**Cause.** Each link paced its backlog by its own capacity, and took a few percent of loss for random. Four such links overflowed the interface that they share with all others.

**Fix.** `UplinkPacer` limits all backlogs of a node together once the links without one lose more than usual. The links take turns of 16 KiB.

**Test.** `SharedUplinkTest.BacklogsLeaveRoomForTheOtherLinks`: the loss falls from 8.2% to 1.4%, and the p90 of the other links' added delay from 628 to 21 ms. The backlogs together deliver 145 instead of 111 MB.

**Cost.** Random loss that begins together with a catch-up slows it until that loss is learned. In `RandomLossOnTheOtherLinksDoesNotStopBacklogs`, the first link delivers 31 MB in 10 s instead of all 60.
