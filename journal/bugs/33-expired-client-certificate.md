# Bug 33: an expired client certificate kept writing

**Found by** an independent tester (a model) of assumptions about libraries.

**Symptom.** A client that had connected once committed after its expiry, on that connection and on resumed TLS sessions.

**Cause.** Only a full handshake checked the validity, and gRPC leaves session tickets on.

**Fix.** `Authorizer` verifies the caller's chain for each call, with a cache of expiries by chain. An open stream ends at the expiry. Its
status is `UNAVAILABLE`, because the libraries take a denial to mean that the stream has executed nothing. gRPC 1.51 has no option for
session resumption, so a callback of OpenSSL turns it off for each connection; a resumed session would lack the intermediate
certificates. Rejected: a maximum connection age, which disturbs all clients and still grants that much time.

**Test.** `ClientExpiryTest.EndsAccessOnOpenConnectionsAndStreams`, for the certificate and for an intermediate authority.

**Cost.** With TLS, one look-up under a mutex for each call (not for each send of a stream), and a full handshake for each connection.
