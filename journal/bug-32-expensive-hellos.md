# Bug 32: forged hellos stopped a TLS cluster

**Found by** an independent tester (a model) of assumptions about libraries.

**Symptom.** 100 hellos a second, each with 65,000 bytes of copies of a public certificate, occupied the network thread.

**Cause.** Every certificate of the proof was decoded before any check, and the limiter counted each hello as one signature check.

**Fix.** A proof has at most 5 certificates and 16 KiB. A size limit alone would not do, because the sender also chooses the keys, whose
decoding varies widely in cost. So both limiters count a check for ten times its measured CPU time. A real peer still gets through by the
challenge. The TLS handshakes of both ports refuse certificate lists over 16 KiB, where OpenSSL allowed 100 KiB.

**Remains.** gRPC runs the handshakes of the client port. Each now has a bounded size, but only the connection limit bounds their rate.

**Tests.** `ForgedHelloTest.RefusesALongChainBeforeItDecodesACertificate`, `ExpensiveChecksCountByTheirCpuTime` and
`CertificateChainTest.RefusesAClientChainOverTheSizeLimit`.

**Cost.** A certificate file with more than 5 certificates is refused at the start.
