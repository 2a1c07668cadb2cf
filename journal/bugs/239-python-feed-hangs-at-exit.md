# Bug 239: a Python process with an unfinished feed never exits

**Found by** an independent tester (a model) of the clients.

**Symptom.** A consumer that failed printed its traceback and then hung.

**Cause.** The interpreter finalized the generator after it had stopped grpcio's thread, for which `Channel.close` waits.

**Fix.** Closing a client closes the streams of its feeds. During the interpreter's exit, a feed leaves its channel open.

**Test.** `tests/python/test_feed.py`.

**Cost.** None.
