# Bug 265: callers trust a node whose certificate is revoked

**Found by** a model that read the code, as a lead. So was the second fault.

**Symptom.** Nodes refused a peer whose certificate is in `revoked_serials`, but libraries, commands and archivers still accepted it as a server. And a running library never read its renewed certificate, so it lost its access when the old one expired.

**Cause.** Only a node's own TLS contexts got the list. The libraries read their files once.

**Fix.** Commands and archivers apply the list of their cluster file. Every caller also refuses the serial numbers that its `ca.crt` has in lines `revoked_serial=HEX`. The libraries read their three files again for each connection,
and keep the last usable set during a renewal. An archiver ends a feed whose caller's certificate has expired with a status that makes the consumer reconnect. [The decision](../decisions/revocation-in-callers.md) has the alternatives.

**Tests.** `tests/conformance/test_tls.py` for all five libraries. `test_command_refuses_a_revoked_node` and `test_archiver_refuses_revoked_nodes_after_a_reload` in `tests/server`.

**Cost.** Three file reads for each connection. A key that does not match its certificate is now an error when the client is created. Callers check only the server's own certificate, so a leaked intermediate authority still needs a new authority.
A library keeps a connection that is already open.
