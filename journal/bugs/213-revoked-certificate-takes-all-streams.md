# A revoked certificate takes all streams of a node and of an archiver

**Found by** the tester of guards (a model).

**Symptom.** A revoked certificate opened 4,096 health watches on a node and 256 reflection calls on an archiver. Clients with grants then got no stream and no feed.

**Causes.**
1. Health and reflection never checked the caller.
2. The archiver lacked the node's limit on reflection calls.
3. Found while fixing those: a handler on a synchronous thread cannot notice a revocation while it is blocked, so an idle reflection call, or a feed whose consumer does not read, kept its thread.

**Fix.** Health and reflection admit the callers that some other method would admit, and a watch repeats its check. One interceptor, `stream_guard.cc`, serves both ports. It limits reflection, checks the caller of each open reflection and feed call twice a second, and cancels the call at the third refusal. gRPC's reflection handler cannot be given a status, so its refusal is `CANCELLED`; the log has the cause.

**Tests.** `tests/server/test_method_access.py` calls every method on both ports with 20 kinds of caller. `tests/server/test_revocation.py` has one test for the open calls, one for the archiver's limit, and one for the blocked feed.

**Cost.** One thread for each server. With grants, the certificate of a health probe needs a table in the cluster file.
