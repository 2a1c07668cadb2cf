# Bug 39: with three sites, a restart while one was down stopped the cluster

**Found by** the developers; an independent tester (a model) of the operator's tools reached it by following the manual.

**Symptom.** A restarted node waited for the missing site, and a rebuilt node was no witness for one that had been down.

**Cause.** Safety rested on the witnesses, so three sites needed both.

**Fix.** [The voting rule](../decisions/voting-rule.md) does not, so a start needs all other sites but one with any number of sites, and a rebuilt node answers like any other. The local witness proves the disk after a restart of the process. After a reboot nothing can, which is bug 11, and the shards wait.

**Test.** `ThreeSites.NodeRestartsWhileASiteIsDown`, `DiskVerification.RestartOfAProcessNeedsOnlyOnePeer`. The simulator no longer waives any site.

**Cost.** See [the voting rule](../decisions/voting-rule.md#what-now-waits).
