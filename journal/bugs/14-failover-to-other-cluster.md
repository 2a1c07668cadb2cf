# Bug 14: a client failed over to another cluster

**Found by** an independent review (a model) of `2334fa5`.

**How it showed.** One address of the endpoint list belonged to a node of another cluster. After the first node was killed,
both libraries and `tideline add --config` moved there. Deposits were confirmed in the wrong cluster, and reads returned its data.

**Cause.** No client compared cluster ids. The admin commands did so only with a cluster file, and not for a flush.

**Fix.** A stream becomes writable only after a `Describe` call on its own connection has returned the expected id. That is
`ClientOptions.cluster_id`, which every command sets from its cluster file, or else the first id that the client saw. Not even a probe
reaches a foreign node. Admin commands with `--endpoint` keep the id of the first endpoint that answers, and report the others as unreachable.
A denied call now ends the queued requests as invalid, because they are no longer sent before the denial arrives.

Rejected:
- The expected id in the call's metadata, checked by the node. It saves a round trip, but a foreign node of an earlier release would ignore it and execute.
- The id in the answers: by then the foreign node has executed the request.

A new client that is given only addresses, and reaches a foreign node first, cannot know better. That is what `cluster_id` is for.

**Tests.** `tests/client/cluster_id_test.cc`, `tests/python/test_cluster_id.py` and `tests/client_cluster/test_cluster_id.py`.

**Cost.** One more round trip for each new connection, and none for a request.
