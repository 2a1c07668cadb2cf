# Bug 84: with one endpoint, a long request keeps all others on a dead connection

**Found by** an independent tester (a model) of the fixes of request ids and clients.

**Symptom.** A deposit was unknown after 20 s, although new connections to its node worked. Without the long request it committed after 10.4 s.

**Cause.** `_end_stream_if_stalled` moves short sends only if another endpoint is current.

**Fix.** Both libraries list each address a second time, after all others. Such a fallback connects only while its address has a long transfer, and then takes part in
failover like any endpoint. That also covers a client whose other endpoints are down.

Rejected: moving the requests to the second connection. A large one would block the probes there, and the first transfer would then be ended as silent (bug 47).

**Tests.** `UploadOnDeadConnectionDoesNotBlockTheOnlyEndpoint` in `tests/client/slow_link_test.cc`, and its equivalent in `tests/python/test_slow_link.py`.

**Cost.** Up to four connections to a node during long transfers. If the fallback dies too, with a long transfer of its own, requests wait for the first of the two to end.
