# Bug 412: a running library ignores a malformed revocation

**Found by** a model that read the code.

**Symptom.** After a line such as `revoked_serial=5D:1A` was added to `ca.crt`, all five libraries went on connecting to that server, without a message. They also ignored every correct line that was added later.

**Cause.** They treated the line like a half-finished renewal, and kept their previous files.

**Fix.** The line could mean any server, so a library opens no new connection until it is corrected. The error of a request names the line.

**Test.** `test_running_client_opens_no_connection_until_a_malformed_revocation_is_corrected` in `tests/conformance`.

**Cost.** A typing error stops a client at its next reconnection, as it already did at its next start.
