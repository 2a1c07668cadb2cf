# One long request kept a client on a dead connection

**Found by** an independent tester (a model) of request ids, as a regression of the fix of [bug 47](47-slow-transfer-fails-over.md).

**How it showed.** A proxy stopped forwarding one connection, which had a request of 64 KiB or without `allow_resend`. All other requests waited for
that request's timeout or ended as unknown, although a second endpoint was healthy.

**Cause.** Confirmations on the second connection counted for the first. They show that the node works, but not that the first connection does.

**Fix.** In both libraries they now only keep the first connection open for its long transfers. The endpoint fails after `failover_timeout` like any
other, so new requests go to the next one, and its other sends are resent there. The client returns when the first connection confirms again.

Rejected: a time limit for long transfers, which is bug 47 on a slower link. gRPC reports no progress, so a slow connection looks like a dead one.

**Tests.** `UploadOnDeadConnectionDoesNotBlockFailover` in `tests/client/slow_link_test.cc`, and its equivalent in `tests/python/test_slow_link.py`.

**Cost.** Small requests behind a slow transfer are resent to another endpoint. A long transfer on a dead connection still waits until TCP ends that
or its timeout passes, and so do the other requests of a client that has no other endpoint.
