# Bug 192: the manual's recipes move money wrongly

**Found by** an independent tester (a model) that followed the manual.

**Symptom.** As printed, a negative amount overdrew the payee, and a misspelt payee became an account. A caller's fast clock released valid holds, a float expiry was never released, and a release recreated an erased account. A capture could name a later expiry, and equal hold ids of two accounts collided.

**Cause.** The recipes lacked the checks of the tutorial, and their tests used only valid input.

**Fix.** Amounts must be positive, and credits have `must_exist`. The expiry is part of the hold's name, and the payer is part of its item in the list. The cluster's time decides a release, which adds only if the hold exists. The wallet examples of Go, Java and TypeScript also accepted negative amounts, and now refuse them.

**Test.** `tests/client_cluster/test_recipes.py` runs the printed code. Its test of the release was replaced, since it captured an expired hold. Four tests in `test_expressions.py` now create their payees.

**Cost.** A capture also writes the list's partition.
