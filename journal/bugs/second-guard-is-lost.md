# `extend` dropped the first of two guards

**Found by** an independent tester (a model) of the libraries.

**Symptom.** An operation with two `only_if` calls was invalid if executed directly. After `extend` it committed although its first guard was false.

**Cause.** `extend` parses the operations with protobuf, which merges the two fields.

**Fix.** A second `only_if` raises an error in both libraries. Combining the guards was rejected, since the documented contract is one guard.

**Tests.** `test_second_guard_is_refused`, and its equivalent in `tests/client/expression_test.cc`. **Cost.** `only_if` parses its operation.
