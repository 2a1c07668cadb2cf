# Bug 253: Python reverses the operands of some comparisons

**Found by** an independent tester (a model) of the clients.

**Symptom.** A transaction with `5 == handle` or `expression == handle` that C++ had committed got `ID_CONFLICT` when Python resent it. Nothing was applied twice.

**Cause.** Python evaluates both as `handle.__eq__(other)`, so the operands are encoded in reverse, and the request's digest differed. No method can tell `5 == handle` from `handle == 5`.

**Fix.** Since cluster version 6, a node stores the digest of the operations with the operands of `==` and `!=` in Python's order. It accepts that digest and the one of the order as sent, so earlier ids keep their resends.
A canonical order in the libraries or in the front end would have turned those into conflicts.

**Tests.** `EvaluatorTest.DigestIgnoresTheOrderOfEqualOperandsSinceVersion6`, and `test_resend_with_equal_operands_is_a_duplicate` in `tests/conformance`. That test used to expect the order on the wire, which Python cannot keep. It now resends to a real cluster.

**Cost.** A `memchr` over the operations of each write, and a second encoding of those with expressions. An id that was stored before `finalize-upgrade` still matches only its own order.
