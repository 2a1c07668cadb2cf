# Bug 342: four libraries keep the unsent surplus of an overload

**Found by** comparing the libraries, after a tester (a model) had overloaded a node with one Go client.

**Symptom.** If a node read its stream more slowly than requests arrived, the surplus waited in the library until its timeout. Only the C++ library ended it, since [bug 250](250-refused-requests-wait-for-seconds.md).

**Cause.** Go, Java, TypeScript and Python counted only refused requests as a backlog.

**Fix.** They also count the requests that wait for the stream. In an overload, they end those without effect that have waited 50 ms, with the cause and delay of the last refusal.

**Tests.** `TestOverloadEndsRequestsThatWaitForTheStream` in Go, its counterparts in Java and TypeScript, and `tests/python/test_overload.py`.

**Cost.** None outside an overload. The effect was not measured on a cluster. The C++ library also pauses a stream that its node has not read, and these four do not.
