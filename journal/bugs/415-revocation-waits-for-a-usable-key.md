# Bug 415: a running library ignores a revocation while its own key is unusable

**Found by** a tester (a model) of the fix of [bug 412](412-malformed-revocation-fails-open.md).

**Symptom.** With its key file absent or not yet renewed, each of the five libraries connected to a revoked node. Go and TypeScript also did if the line followed `END CERTIFICATE-----` without a newline.

**Cause.** A library loaded its three files as one unit. After any error but the syntax of a revocation, it kept the previous revocations too.

**Fix.** If the files are unusable, a library adds the revocations of a readable `ca.crt` to its previous credentials. A line without a preceding newline is a malformed revocation, so no connection opens, and the error quotes the line.

**Test.** `test_running_client_reads_a_revocation_while_its_files_are_unusable` in `tests/conformance`, for all five libraries.

**Cost.** Removing a line may take effect only when all three files are usable again. C++ and Go do not store the added revocations: if `ca.crt` then becomes unreadable or empty too, they apply those of the last complete load.
