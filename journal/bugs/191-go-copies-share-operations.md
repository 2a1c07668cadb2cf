# Bug 191: copies of a Go `Transaction` share their operations

**Found by** an independent tester (a model) of the clients.

**Symptom.** Two copies of a debit each got a credit. Both paid the second payee. It is bug 151 in Go.

**Cause.** The copies shared a slice with spare capacity, and `OnlyIf` changed a shared operation.

**Fix.** The operations are an immutable linked list, so a copy is independent. Detecting copies, as `strings.Builder` does, would have refused a natural program, and misses a copy that is assigned back.

**Test.** `test_copy_of_a_transaction_is_independent` in `tests/conformance`, for the three libraries that can copy.

**Cost.** One more small allocation for each operation. An expression's check of a `Read` walks back to its get.
