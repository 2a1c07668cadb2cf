# Bug 46: hangs and a crash of the Python library

**Found by** an independent tester (a model) of the clients. The NaN timeout was known from an earlier review.

| How it showed | Cause | Fix |
|---|---|---|
| `close` hung while the interpreter exited | It waited for a daemon thread that was stopped | `close` returns at once then, and in a forked child. Other calls raise `RuntimeError`. |
| After `sys.exit` in a callback, all calls hung | `SystemExit` ended the client's thread | Every exception of a callback is logged, also of a future's. On the main thread it is raised again from the event loop. |
| A NaN timeout never passed, and stopped others | It broke the comparisons of deadlines | It is refused. An infinite one is a year. |
| An exception in the wait for capacity lost one unit | The waiter stayed queued | Capacity is recorded by request, so releasing it is right at any point. |
| A parent crashed when forked workers created clients | A closed client kept grpcio's poller, whose descriptors the children shared | `close` drops its gRPC objects, and a fork first collects them. If some remain, the child raises `RuntimeError` before it touches grpcio. |

Reading the same code found three more. A signal handler that called the client could wait for a lock of its own thread: the queue of new
requests now has none, and `close` waits at most 15 s. A closed `AsyncClient` answered without suspending, so a retry loop never
yielded. An `AsyncClient` on a second event loop had no timers. Both now raise `RuntimeError`.

Closing all clients in an `atexit` handler was rejected, because a program's own handlers may run later and use them.

**Tests.** `tests/python/test_lifecycle.py`, and `test_nan_timeout_is_refused` in `tests/python/test_arguments.py`.

**Cost.** One garbage collection at the first fork after a `close`, and a dictionary entry for each unfinished request.
