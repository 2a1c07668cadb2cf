# Bug 190: a denied read rejects the request id for good

**Found by** an independent tester (a model) of the clients.

**Symptom.** A body read a partition without the grant. The call was `Invalid`, and its repeat with the grant was `Rejected`.

**Cause.** A denied read is `Invalid`, because a read has no id. The attempt loop stored every invalid request as a rejection.

**Fix.** A denial of a read or of its validation stores nothing, and the call is unknown. Python's `Invalid` now has the prefix `not authorized: `, like that of the other libraries.

**Test.** `tests/client_cluster/test_grants.py`, and `InteractiveTest.DeniedReadStoresNoRejection`.

**Cost.** None.
