# The clients of a lost site all used one node

**Found** by a developer, a model, on [20 servers](../decisions/slow-servers.md#what-a-lost-site-costs): requests of the lost site took up to 4.3 s, and the first node of the next site was overloaded throughout the outage.

**Cause.** The C++ library routed requests only within its own site, and only their first sends. Everything else went to the first endpoint that worked, which is the same for all clients. Resends also queued behind newer
requests, and one pending write held up the batches for all other nodes.

**Fix.** Routes name the copies at the site of the current endpoint, and apply to resends. Resends go first, the oldest first. Each node has its own batch. A client with 256 sends in flight starts
its probes after a ninth of `failover_timeout` without a message. A busy client fetches the description again, at most once a second, and so follows moves.

**Tests.** `RoutingTest.SendsToTheCopiesAtTheNextSiteWhileItsOwnIsLost`, `RoutingTest.FollowsAMoveOfTheHome`, `EndpointTest.ResendsGoBeforeNewerRequests`. The earlier probes and the separate batches change only speed, and have no test.

**Cost.** A request that waits in a node's batch counts as sent, so a timeout there gives an unknown outcome. The Go, Java and TypeScript libraries do not route, so their users should vary the order of the endpoints.
