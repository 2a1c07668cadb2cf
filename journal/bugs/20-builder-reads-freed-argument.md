# Bug 20: the C++ builder read a freed argument

**Found by** an independent tester (a model) of the clients.

**How it showed.** `transaction.add(transaction.get_id_partition(), "balance", -fee)` committed the debit to a partition of heap bytes.

**Cause.** The view pointed into the buffer of encoded operations, which grew before the argument was copied.

**Fix.** A buffer that must grow is replaced only after the arguments are copied, which covers every argument and every view. The id partition
also has a string of its own, so a view of it that the caller keeps stays valid while operations are added. Returning a `std::string`
was rejected: `std::string_view payer = transaction.get_id_partition()` would then dangle.

The review of the other arguments found implicit conversions that changed values:

- `19.99` was an amount of 19, and a `uint64_t` or `__int128` wrapped, also as a bound or in an expression. Such a value now throws. Deleting those
  overloads was rejected, because programs that pass `1e6` or a `size_t` are right.
- A scan limit wrapped at 32 bits, and a port above 65,535 was passed to gRPC.
- A coroutine given to `transact` never started, and the call was committed. That no longer compiles.

The negation of a `uint32_t` is a valid positive amount before the library sees it, so it cannot be detected.

**Test.** `tests/client/argument_test.cc`.

**Cost.** One copy of the first partition for each transaction. Not measured.
