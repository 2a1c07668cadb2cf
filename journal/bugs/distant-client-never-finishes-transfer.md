# A distant client's long transfer failed over for ever

**Found by** an independent tester (a model) of the clients.

**Symptom.** At a round trip of 220 ms, a put of 1 MB at 500 kB/s was sent 25 times and ended as unknown.

**Cause.** The second connection of [bug 47](47-slow-transfer-fails-over.md) had two thirds of `failover_timeout` for its handshakes and its probe.

**Fix.** It also gets a time that follows from how long the first connection took to open: three times that, and one probe interval.

**Tests.** `SlowLinkTest.UploadCompletesIfConnectionsOpenSlowly`, and its Python equivalent. **Cost.** A distant client's long transfers leave a paused node that much later.
