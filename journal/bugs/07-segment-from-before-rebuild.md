# Bug 7: a segment from before a rebuild was spliced into the log

**Found by** an independent tester (a model) of recovery.

**Symptom.** A restored segment with the right name gave the log a high sequence and old epochs. The replica voted, and a deposit was lost.

**Cause.** Segments were linked only by their numbers and lengths, which start again after a rebuild.

**Fix.** The owner includes the directory's incarnation, and each header has the previous segment's salt. The local witness also knows the salt of the last sync, so any other log makes the replicas unverified.

**Test.** `FileIdentityTest.ASegmentOfAnEarlierDirectoryOfTheNodeIsDamaged`, `.ASegmentOfAnotherHistoryOfTheDirectoryIsNotSpliced`.

**Cost.** Data directory format 4.
