# Bug 29: a cancelled `AsyncClient` call dropped its transaction

**Found by** an independent tester (a model) of the clients.

**How it showed.** Of 60 cancelled calls, 48 took effect. The others had waited at `max_pending_bytes`, and their callers could not tell.

**Cause.** The wait for capacity ran in the caller's task, so a cancellation ended it.

**Fix.** Callbacks on the event loop admit the request, and the caller awaits only the result. Sending it at once on a cancellation was
rejected, because calls under `asyncio.wait_for` would then bypass both bounds. Changing the manual would have weakened a promise.

**Test.** `test_cancelled_call_that_waits_for_capacity_is_sent` in `tests/python/test_lifecycle.py`.

**Cost.** A cancelled request keeps its memory until it has ended.
