# Bug 155: a repeat of a committed request id that is not authorized is reported as a failure

**Found by** a developer (a model), from a lead of an independent tester (a model) of the clients. It was reproduced against a scripted node.

**Symptom.** A call with the caller's id committed. Its repeat was denied, and returned `Invalid`, which `is_failed()` and `NotCommittedError` present as a certain failure.

**Cause.** Both libraries considered only the sends of the present call. They already resent a request whose earlier send in that call was unknown.

**Fix.** A denied write with the caller's id, and a denied look-up, end at once as unknown, with a message that starts with `not authorized`. An abort follows the same rule. The command line exits with 4 if it was given `--id`, and otherwise still with 1.

**Test.** `RetryTest.DeniedCallWithTheCallersIdIsUnknown`, `test_denied_call_with_callers_id_is_unknown`.

**Cost.** A program that repeats unknown requests does so until its certificate is replaced.
