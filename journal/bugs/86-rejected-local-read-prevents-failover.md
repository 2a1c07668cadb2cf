# Bug 86: rejected local reads kept a client on a node that was cut off

**Found by** an independent tester (a model) of the libraries.

**Symptom.** A client sent local reads whose check failed, and its site was cut off. Its payments then took 2 s at the median instead of 154 ms, for all of `max_staleness`.

**Cause.** Both libraries took every final rejection as proof that the node reaches a majority. A local read needs none.

**Fix.** A rejection counts only if its request is strict and has not ended.

**Test.** `EndpointTest.RejectedLocalReadsDoNotKeepAClientOnACutOffNode`, and its twin in `tests/python/test_retry.py`.

**Cost.** None.
