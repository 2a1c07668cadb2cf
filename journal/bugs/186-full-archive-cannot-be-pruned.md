# A full archive cannot be pruned

**Found by** a tester (a model) of the operator's tools.

**Symptom.** `archive prune` failed with "No space left on device", and freed nothing.

**Cause.** It wrote its list of unused tables before it deleted anything.

**Fix.** It deletes expired tables first. If the list cannot be written, it deletes the old instants, and writes the list then.

**Test.** `PruneTest.DeletesOldInstantsAlthoughTheArchiveTakesNoObject`.

**Cost.** None. Tables still go a day after their last base.
