# Bug 415: a running library ignores a revocation while its own key is unusable

**Found by** a tester (a model) of the fix of [bug 412](412-malformed-revocation-fails-open.md).

**Symptom.** With its key file absent or not yet renewed, each of the five libraries connected to a revoked node. Go and TypeScript also did if the line followed `END CERTIFICATE-----` without a newline.

**Cause.** A library loads its three files as one unit. After any error but the syntax of a revocation, it keeps the previous revocations too.

**Open.** No fix was attempted, because it was found too shortly before the release. A fix reads the revocations first, and applies them to the previous credentials.

**Test.** `test_running_client_reads_a_revocation_while_its_key_is_absent` in `tests/conformance`, an expected failure.
