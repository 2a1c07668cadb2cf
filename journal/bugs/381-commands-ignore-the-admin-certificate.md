# Bug 381: `erase` and the data commands failed with only the admin certificate

**Found by** a reader (a model) of the manual, as [contradiction Z7](../decisions/contradictions-and-weakened-promises.md).

**Symptom.** An operator who had only `admin-admin.crt`, as the manual advises, got "client-client.crt is unreadable", although an admin may run transactions.

**Cause.** Without a client certificate, a command falls back to the admin certificate of the same name. Without `--identity`, it looked for an empty name.

**Fix.** `make_admin_identity` supplies the default name in all three places.

**Test.** `CommandsTest.IdentitySelectsTheCertificate`, which failed without the fix.

**Cost.** None.
