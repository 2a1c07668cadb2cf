# Bug 237: the feed ignores discovered nodes and a name's other addresses

**Found by** an independent tester (a model) of the clients.

**Symptom.** The feed was unavailable while the same client committed payments.

**Cause.** Each library's feed had its own list of the caller's endpoints.

**Fix.** Each attempt takes its nodes from the client's endpoints, the current one first, and makes them connect, resolve and probe.

**Test.** `test_asks_discovered_nodes` and `test_asks_every_address_of_a_name` in `tests/conformance`.

**Cost.** A client that only reads the feed now also connects to a node in Python and TypeScript.
