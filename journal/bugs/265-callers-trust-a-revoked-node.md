# 265: Callers trust a node whose certificate is revoked

**Found by** a model that read the code, as a lead. **Not fixed**, and no fix was attempted.

**Symptom.** Nodes refuse a peer whose certificate is in `revoked_serials`, but libraries, commands and archivers still accept it as a server.

**Cause.** Only a node's own TLS contexts get that list. Libraries have no option for it.

**Test.** `test_command_refuses_a_revoked_node` in `tests/server` is expected to fail. It covers `status`. No test covers the libraries or the archivers.
