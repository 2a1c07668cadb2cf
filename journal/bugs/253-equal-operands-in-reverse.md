# Bug 253: Python reverses the operands of some comparisons

**Found by** an independent tester (a model) of the clients.

**Symptom.** A transaction with `5 == handle` or `expression == handle` that C++ has committed gets `ID_CONFLICT` when Python resends it. The conflict has the stored commit, and nothing is applied twice.

**Cause.** Python evaluates both as `handle.__eq__(other)`, so the operands are encoded in reverse, and the request's digest differs.

**Not fixed.** No method can tell `5 == handle` from `handle == 5`. A canonical order in the libraries would turn the resends of ids that released libraries have stored into conflicts, which
is the more common case. Only a node can fix it, by storing the digest of a canonical order and accepting both digests.

**Test.** `test_resend_with_equal_operands_is_a_duplicate` in `tests/conformance` is expected to fail for Python.
