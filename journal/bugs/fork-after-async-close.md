# A worker forked right after `AsyncClient.close` could not create a client

**Found by** an independent tester (a model) of request ids.

**How it showed.** A coroutine left `async with AsyncClient` and forked. The worker got the `RuntimeError` for a fork with an open client.

**Cause.** The gRPC objects stayed reachable for one more iteration of the event loop: the callback that resumes `close` refers to the results of the streams' tasks.

**Fix.** `close` yields to the event loop once more. The check at the fork is unchanged, because grpcio is unsafe in the child while those objects exist.

**Test.** `test_worker_forked_right_after_async_close_creates_client` in `tests/python/test_lifecycle.py`.

**Cost.** One iteration of the event loop in `close`.
