# The connections of probes were never closed

**Found by** an independent tester (a model) of the clients.

**Symptom.** After one node had paused for 0.6 s, its clients kept a connection to every node. That filled all connection limits, and `status` failed.

**Cause.** Only fallbacks and second connections were closed.

**Fix.** An endpoint after the current one is closed once it has no sends, and the client has not probed all endpoints for five failover timeouts.
In Python that was not enough: the traceback of the cancelled stream held its connection until the next garbage collection.

**Tests.** `SlowLinkTest.ConnectionsOfProbesAreClosed`, and its Python equivalent. **Cost.** A later failover opens its connections again, as the first one does.
