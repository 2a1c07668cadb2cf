# How a library learns that a node is revoked

[Bug 265](../bugs/265-callers-trust-a-revoked-node.md): the holder of a node's leaked key could answer applications. A library has no cluster file. Only the last option was built.

| Option | Why not |
|---|---|
| Nodes send the list in their description | A client that reaches the revoked node first never hears of it, and that node could revoke all others. |
| An option in each library | Every application would need new code and a restart, at the moment when a key has leaked. |
| A CRL | It needs the authority's key, which stays offline, and it expires. grpcio cannot load one. |
| Lines in `ca.crt` (chosen) | Every application already has that file, and the PEM parsers of all five languages skip other text. A running client reads it again. |

Each language needed its own way to see the server's certificate:

- **C++.** gRPC's certificate verifier is experimental, and replaces the check of the host name. The credentials of a call get the connection's certificate through a stable API, before the call is sent.
- **Python.** grpcio has neither. A separate handshake with `ssl` proves nothing, because an attacker can pass that one to the real node. Channelz has the certificate of each socket, so the library checks it after the first response, before it
  sends a transaction or uses that response. A query in the target, which gRPC ignores, identifies the channel: an older connection to the same address may still have the revoked certificate. If the socket is not found, the check fails.
  The first version found none with grpcio 1.80, which adds `dns:///` to the target. The tests of TLS and of `close` have now passed with 1.51 and 1.80.
- **Go.** `crypto/tls` has no callback for a client's authorities, so the configuration carries the reload in a callback that only servers use.
- **Java and TypeScript** add a check to the standard verification.

An entry matches only the server's own certificate. Channelz does not show the chain, and [an intermediate authority can have the same number](../bugs/214-revocation-ignores-the-issuer.md).
