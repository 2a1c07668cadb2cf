# Bug 87: a waiver on a rebuilt node expelled the only current copy

**Found by** an independent tester (a model) of recovery.

**Symptom.** With three sites, Virginia got an empty disk while Frankfurt was down, and was started with a needless waiver for Frankfurt. Frankfurt returned intact, stayed out of the
cluster, and told its operator to empty the only copy of a deposit.

**Cause.** The empty disk took its start count from a witness that had missed a start. Frankfurt remembered the former disk under that count, so the new one looked restored. A restored node
that has waived a witness is a second history to that witness.

**Fix.** A node reports a waiver only for a site that its disk has witnessed. Until they meet, its replicas of their shards are recovering, so the waiver cannot have let any of them continue.
Skipping the comparison for all histories that begin with a rebuild would have hidden real restores for 16 starts.

**Test.** `WaiverOnAnEmptyDisk.DoesNotExpelTheWaivedSite` fails without the fix.

**Cost.** None.
