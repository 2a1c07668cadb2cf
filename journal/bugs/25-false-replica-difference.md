# Bug 25: `compare-replicas` reported a difference that did not exist

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** Two concurrent commands under load printed "shard 0 differs", for which the manual says to replace a disk.

**Cause.** Each request appended a digest record, so one epoch could have two, with rows between them. Both digests had the same
index, and each replica kept the one that finished first. A second mistake was found by reading: the command accepted any digest
after the last *completed* one, so it could report digests that an interrupted command had started long before.

**Fix.** The applier starts one digest at the end of an epoch that has any digest record, so an index identifies the rows. The command
accepts only indexes above every replica's applied index at its start. Rejected: a leader that appends one record per epoch, which
leaves the meaning of a digest dependent on the record's position; and request ids in the record, which change the log's format.

**Tests.** `DigestScenario.RequestsWithinOneEpochYieldOneDigest` and `AdminClientTest.IgnoresDigestsThatAnInterruptedComparisonStarted`.

**Cost.** None.
