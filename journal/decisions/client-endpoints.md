# Which nodes a library uses

**Problems.** A host name with several addresses never left a paused node, because gRPC keeps to the first address whose kernel accepts a connection (bug 164). A client knew only
the nodes that it was given. And one confirmation per `failover_timeout` kept it on a starved node.

## Addresses

The name stays an endpoint, which gRPC resolves as before. Only once the current node is suspected does a background thread resolve the name, and each of several addresses become
an endpoint, with the name as its TLS authority. So a healthy client makes no further query, and its start waits for none. gRPC's `round_robin` was rejected: `Describe` and the stream could reach different nodes,
and the client could not remember which one had failed.

Every `Describe` replaces the list of discovered nodes. It has at most two per site, chosen at random by each client, because a failover connects to all of them. `discover_nodes` turns this off,
for a client that must stay in its region or at one node. The commands and `tideline chaos` do so.

The first version treated discovered nodes as further endpoints. A program that names one node to test it, as a health check does, then got a commit from an isolated node's address. So they are used only once no endpoint accepts a
connection, which is the case of a crashed, paused or replaced node. A client whose only endpoint is cut off still waits for it, as in earlier releases.

## Slow nodes

A probe's tag has its time, and all endpoints read the same partitions in one round. An endpoint is slow beyond twice the fastest one's latency plus a fifth of `failover_timeout`. The margin is
chosen above the difference that geography makes between two gateways; it is not tuned by measurement.

A probe waits behind the client's own requests. By that rule alone, a bulk loader would find each node slow in turn, and move its traffic through all regions. A limit on the backlog cannot tell the cases apart, since
a starved node builds up a backlog as well. So the current node must also be slow on a second connection, which the code for long transfers already had.

**Tests.** `tests/conformance/test_endpoint_choice.py`, `NodeDirectoryTest`, `tests/python/test_discovery.py` and `EndpointTest.BacklogOfTheClientDoesNotMakeItsNodeSlow`. The fake nodes now recognize a probe by its item instead of the tag 0.
