# Bug 189: a command reports a committed payment as denied

**Found by** an independent tester (a model) of the clients.

**Symptom.** A transfer without `--id` committed, its node crashed before the answer, and the resend reached a node without the grant. The command printed `denied` and exited with 1, without the id. Its repeat paid again.

**Cause.** The library reported the request as unknown. The command turned every unknown outcome with a denial's message into a failure, because nobody else has a generated id. It overlooked its own earlier sends.

**Fix.** A denial is a failure only if every other send was aborted. `EXPIRED` after a send without an outcome had the same fault, and now also exits with 4 and names the id.

**Test.** `tests/conformance/test_command_line.py`.

**Cost.** None.
