# Bug 195: `execute FILE --token` drops the token

**Found by** an independent tester (a model) of the clients.

**Symptom.** With `read_options` in the file, 10 of 10 local reads lacked the token's write.

**Cause.** The file's empty token replaced the flag.

**Fix.** The token is merged like the other fields: either may set it, and a difference is an error.

**Test.** `tests/conformance/test_command_line.py`.

**Cost.** None.
