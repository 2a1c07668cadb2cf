# Bug 194: the feed delivers another cluster's transactions

**Found by** an independent tester (a model) of the clients.

**Symptom.** A client whose payments skipped an endpoint of another cluster read that cluster's feed.

**Cause.** The request had only the `cluster_id` of the options, not the one that the client had learned.

**Fix.** Each attempt takes the id from the client's endpoints.

**Test.** `test_names_the_cluster_id_that_the_client_has_learned` in `tests/conformance`.

**Cost.** None.
