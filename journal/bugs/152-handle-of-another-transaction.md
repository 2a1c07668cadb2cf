# Bug 152: a `ReadHandle` of another transaction reads another key

**Found by** an independent tester (a model) of the clients.

**Symptom.** An add whose amount was another transaction's handle of a hold of 7 paid 5,000, the value of its own first get.

**Cause.** A handle was only an operation index, in both libraries.

**Fix.** An expression records the index and the key of each handle in it. The builder refuses it, and appends nothing, unless its own operation at that index is a get of that key. The check uses no object identity, so a handle stays valid in a copy, after a move, and after an `extend` that keeps its index. It is also accepted by another transaction that gets the same key at the same index. `ReadHandle(index)` has no key, and is not checked.

**Test.** `ExpressionTest.RefusesAHandleOfAnotherTransactionInEveryRole`, `ExpressionTest.HandleIsValidWhereverItsGetKeepsItsIndex`, and the same two in `tests/python/test_expression.py`.

**Cost.** An expression holds the keys of its handles, and each use decodes their gets. This was not measured.
