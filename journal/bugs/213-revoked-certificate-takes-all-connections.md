# A revoked certificate takes all connections of a node

**Found by** a developer (a model) who looked for the mistake of [bug 213](213-revoked-certificate-takes-all-streams.md) elsewhere.

**Symptom.** Idle connections of a revoked certificate filled a node's limit, and no other client could connect.

**Cause.** gRPC's handshake does not know `revoked_serials` or grants, and the listener never evicts an authenticated connection.

**Fix.** The listener keeps the chain of each connection. While more than half of its slots are in use, it checks them once a second, each only once for a reload, and closes those without access. Refusing the handshake would not end older connections, and would hide the cause from the caller.

**Test.** `ConnectionTest.CallerThatHasLostItsAccessCannotKeepEveryConnection`.

**Cost.** At most 200 ms of the listener's thread in each second, until all open connections are checked. A caller that reconnects at once still competes for the free slots.
