# Bug 125: a new client is refused although a connection could be evicted, or by a flood from many addresses

**Found by** an independent tester (a model) of the fixes, and the developer of [bug 120](120-idle-connections.md). Both are reproduced with a real gRPC server on loopback.

**Symptom.** At the limit, two handshakes from one address protected a silent connection of another, so a new client was refused.
And 300 connections from as many addresses evicted a client that waited for its handshake.

**Cause.** `evict_connection` gave up after its first candidate. Slots and handshakes were shared by address, so the share of a flood grew with its addresses.

**Fix.** If the first candidate may not be evicted, the oldest silent connection is. The listener remembers the last 65,536 addresses from which a client has authenticated.
Their connections form one group, and all others a second. The groups take turns for the handshake budget, and the larger one loses a connection at the limit.
So a flood without a certificate takes at most half from known addresses, and one from a known address takes at most half from new ones.

**Tests.** `HandshakeBudgetTest.SilentConnectionIsEvictedIfTheFirstCandidateIsInItsHandshake` and `.AddressThatHasAuthenticatedGetsThroughAFloodFromManyAddresses`.

**Cost.** Up to 9 MiB for the addresses. A restart forgets them.

**Why the rest cannot be fixed here.** In TLS a client presents its certificate only after the node has done the key exchange and signed. Before that, the node has seen an address and a hello, and
anybody can produce a hello with the same distribution, since it depends on no secret. So among the connections of one address, or of addresses that it has never seen, every rule serves a client
with the same probability as a connection of the flood: at most the handshakes that it can afford, divided by the flood's rate. A secret in the hello would tell them apart. But standard gRPC clients
can send only a resumption ticket, which a new client lacks, and which [bug 33](33-expired-client-certificate.md) had to disable. Open connections are not affected.
