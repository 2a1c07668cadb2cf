# Bug 153: a NumPy integer on the left of a comparison with an expression raises `TypeError`

**Found by** a developer (a model), from a lead of an independent tester (a model) of the clients.

**Symptom.** With NumPy 1.24, `numpy.int64(3) < handle` raised "an Expression has no truth value", as did `<=`, `>` and `>=`. `==` and `!=` were correct, with a `DeprecationWarning`. No operator returned a constant, which the lead had suspected.

**Cause.** NumPy compared element by element, and converted the result to `bool`.

**Fix.** `Expression.__array_ufunc__` is `None`, so NumPy defers to the reflected operator.

**Test.** `test_expression_opts_out_of_numpy_operators` checks only the attribute, because the tests do not depend on NumPy. All binary operators were run by hand with NumPy 1.24.

**Cost.** None.
