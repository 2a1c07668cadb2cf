# Bug 244: Java refuses a host name with an underscore

**Found by** an independent tester (a model) of the clients.

**Symptom.** No request reached a node with a name such as `tideline_1`.

**Cause.** gRPC checks an authority with `java.net.URI`, which finds no host in such a name.

**Fix.** Without TLS, the authority has hyphens instead. With TLS, the authority is the name that is verified, so the error asks for a `serverName`.

**Test.** `test_asks_every_address_of_a_name` in `tests/conformance`.

**Cost.** None. Such a name still needs a `serverName` with TLS.
