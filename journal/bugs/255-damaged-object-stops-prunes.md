# One damaged old base or list stops every prune

**Found by** a tester (a model) of the operator's tools.

**Symptom.** After one flipped bit, prunes failed and deleted nothing, and `archive status` passed.

**Cause.** A prune began by reading all bases and all lists of unused tables.

**Fix.** A damaged list counts as empty. A damaged base only postpones the deletion of unused tables until it is deleted with its instants. Until then the prune ends with an error, which reaches `archive status`.

**Test.** `PruneTest.DeletesADamagedOldBase`, `ADamagedListOfUnusedTablesOnlyRestartsTheirDay`.

**Cost.** None.
