# Bug 259: a read handle means another get of its key

**Found by** an independent tester (a model) of the clients.

**Symptom.** After `fee.extend(sweep)`, a handle of `sweep` had the balance from before the fee. The payment created money.

**Cause.** C++ and Python accepted a handle in any transaction with a get of the same key at the same index.

**Fix.** Each handle has a unique id, which only its transaction and the copies of that have. The other libraries already compared identities.

**Test.** `HandleOfAnAppendedTransactionDoesNotMeanAnEarlierGetOfItsKey`, and `test_handle_is_valid_only_in_its_transaction_and_its_copies`. One line of each library's test expected the old rule, and now expects the error.

**Cost.** A handle no longer survives `clear`, which the manual never allowed.
