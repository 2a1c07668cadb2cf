# Bug 32: forged hellos stopped a TLS cluster

**Found by** an independent tester (a model) of assumptions about libraries.

**Symptom.** 100 hellos a second, each with 65,000 bytes of copies of a public certificate, occupied the network thread.

**Cause.** Every certificate of the proof was decoded before any check, and the limiter counted each hello as one signature check.

**Fix.** A proof has at most 5 certificates and 16 KiB. A size limit alone would not do, because the sender also chooses the keys, whose
decoding varies widely in cost. So both limiters count a check for ten times its measured CPU time. A real peer still gets through by the
challenge. The TLS handshakes of both ports refuse certificate lists over 16 KiB, where OpenSSL allowed 100 KiB.

**The client port.** gRPC runs its handshakes and has no hooks for them, so `HandshakeBudget` meters them through OpenSSL's callbacks: 1 ms for each
connection, plus the measured CPU time of the client's certificates, refunded once the client has authenticated. While the budget is used up, the listener
queues new connections by source address. Closing them was rejected, because a client at the address of a flood would then almost never get in. A limit
on the rate of all connections was rejected, because it would slow thousands of real clients after a failover. During a flood, new connections wait, and
a flood from very many addresses can still keep them out. `HandshakeBudgetTest` covers it with a real gRPC server.

**Tests.** `ForgedHelloTest.RefusesALongChainBeforeItDecodesACertificate`, `ExpensiveChecksCountByTheirCpuTime` and
`CertificateChainTest.RefusesAClientChainOverTheSizeLimit`.

**Cost.** A certificate file with more than 5 certificates is refused at the start.
