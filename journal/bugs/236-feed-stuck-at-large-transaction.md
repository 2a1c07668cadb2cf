# Bug 236: one large transaction stops a consumer on a slow link

**Found by** an independent tester (a model) of the clients.

**Symptom.** A transaction of 7 MiB at 8 Mbit/s never arrived, and no error was reported.

**Cause.** gRPC does not report the progress of a message. Every attempt was cancelled as silent after 5 s.

**Fix.** If a stream has begun and then is silent, the next one waits four times as long. After a batch that advances the cursor, the timeout is four times the wait for that batch, and at least the initial one.

**Test.** `test_waits_longer_for_a_batch_that_is_slow_to_arrive` in `tests/conformance`.

**Cost.** The first attempts at such a batch are wasted.
