# A certificate with an empty grant pins snapshots

**Found by** the tester of guards (a model).

**Symptom.** A caller that could read nothing could pin snapshots, which keep old versions and can delay a purge.

**Cause.** Permissions were checked for each operation, and a pin has none.

**Fix.** Creating or renewing a pin needs a grant to read some prefix.

**Test.** `PermissionsTest.PinNeedsAGrantToRead`.

**Cost.** None.
