# Bug 95: a rejection replaced the shadow row of another payer's commit

**Found by** an independent tester (a model) of the memory fixes. No release has it.

**Symptom.** Alice had paid with the id N. Bob's `transact` with that id was declined while the shard's pool of loaded values was full. Alice's next conflict then reported his rejection as her outcome.

**Cause.** For [bug 58](58-memory-budget-exceeded.md), a piece frees its loaded values before its output is logged. A rejection at that point asked again whether the shadow row was present, and a freed value looked absent.
The test for a resend before a provisional answer did the same.

**Fix.** The evaluation records which request rows are present. Reading a value that is not in memory now fails an invariant, so the simulator shows any other such place.

**Test.** `RequestIdScopeWithSmallMemory.RejectionWithTheOverdraftPermitKeepsTheShadowRowOfAnotherPayer` fails without the fix.

**Cost.** One comparison for each value that is read.
