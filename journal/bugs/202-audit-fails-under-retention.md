# `bench` failed its audit of correct data under a retention

**Found by** an independent tester, which was a model. With ids kept for 15 s and an early pause of all nodes, the audit had 8,303 errors, while the tester's own check of a snapshot found none.

**Cause.** Generators resolved unknown outcomes only after the run. The ids had expired by then, so payments that had committed were missing from the ledger.

**Fix.** They resolve each unknown outcome at once, with at most 4,000 in flight, and repeat a resolution that times out until the run has ended.

**Test.** `UnknownOutcomes.AreResolvedDuringTheRunAndAfterTheResendBudgetIsUsedUp`.

**Cost.** One more connection from each generator to each node, and the resolutions add to the load after a fault. An outage that outlasts the retention still leaves outcomes that nobody can resolve.
