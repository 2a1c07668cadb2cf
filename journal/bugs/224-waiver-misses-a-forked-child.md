# 224b: A waiver misses the child of a split that forks after the start

**Found by** an independent tester (a model), with a power loss just after a split.

**Symptom.** After the waivers, the parent served, and the child had no leader until a second waiver.

**Cause.** Only the replicas that existed at the start got the waiver, but a fork inherits its parent's voters from before the reboot.

**Fix.** A fork gets the waiver too. An empty new replica still does not, unless the node has already used the waiver in that shard: its membership is out of date, and the
gap of 256 terms would depose a leader at every repair. A fork that lists the present incarnation does not start the waiver while its admission is being synced.

**Test.** `WaiverScenario.AppliesToAChildThatForksAfterTheStart`.

**Cost.** None.
