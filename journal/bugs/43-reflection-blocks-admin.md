# Bug 43: idle reflection streams disabled the Admin service

**Found by** an independent tester (a model) of resource limits.

**Symptom.** With 63 open reflection streams, `status` reported "Server Threadpool Exhausted".

**Cause.** gRPC's reflection service is synchronous, so each open stream holds one of the 64 threads that Admin uses too.

**Fix.** An interceptor cancels reflection calls beyond 16, and those with a request over 4 KiB, which an idle stream would keep outside
the memory budget. Rejected: an asynchronous reflection service of our own, which would duplicate the library's; and requiring the
role admin, which breaks clients that use reflection and does nothing without TLS.

**Test.** `IdleCallTest.ReflectionLeavesThreadsForAdmin`.

**Cost.** A node serves 16 reflection calls at a time. A cancelled one still takes a thread for an instant.
