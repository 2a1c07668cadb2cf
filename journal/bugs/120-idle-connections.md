# Bug 120: silent connections keep new clients from a node

**Found by** a developer (a model), from a remark in `../decisions/node-operation.md` (K37).

**Symptom.** A peer kept 132 silent connections to a node with a limit of 128, and replaced each that was closed. A new client got no connection in 25 s, in
two of three runs. It needs no certificate, since it starts no handshake. Open connections are not affected.

**Cause.** At the limit the listener closes the newest connection. The handshake timeout frees slots, but whoever connects most often takes them.

**Fix.** The listener keeps a connection until it has sent 24 bytes, the size of the preface of HTTP/2, so silent ones use no handshake budget. With TLS, the
meter of [bug 32](32-expensive-hellos.md) then tells it when the client has authenticated. At the limit, a new connection replaces one that has not got
that far: of the address that has most of them, a silent one first, and the oldest. With fewer than 16 pending, a handshake in progress is not replaced,
because clients that compete for the last slots would abort each other.

Rejected: closing only connections that have sent nothing, which one byte defeats, and closing those without a call, which would hit idle clients.

**Tests.** `FullListenerTest`, `EvictionOrderTest` and `HandshakeBudgetTest.AuthenticatedConnectionsAreNotEvicted`.

**Cost.** One more wakeup of the listener for each connection. A connection can hold a slot for 20 s instead of 10 while there are free ones.

**Remains.** Before its handshake, only its address tells a client from a flood of handshakes. [Bug 125](125-floods-and-eviction.md) narrows that limit.
