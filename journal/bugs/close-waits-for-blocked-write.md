# Bug 267: closing a client waits for a write to a paused node

**Found by** earlier reviews (models).

**Symptom.** With 28 MiB of writes to a paused node, closing took 17.4 s in C++ and 8.6 s in Python, in one run each.

**Cause.** gRPC cannot cancel a write that waits for TCP, and ends it only at `TCP_USER_TIMEOUT`.

**Fix.** Both libraries shut the socket down. C++ finds it by its descriptor and `SO_COOKIE`, since gRPC may have closed it. In Python, channelz gives the two addresses of a write that has outlasted its call by 0.1 s, and the library looks for them among the process's descriptors.

A wrong guess was that grpcio has no access to its sockets. The first fix therefore left the wait to the thread of `Client`, which a `fork` then waited for, and could not help `AsyncClient`. That code is gone.

**Tests.** `ChannelSocketTest`, `test_close_ends_a_blocked_write` and `test_async_close_ends_a_blocked_write`. The last two block a real write behind a proxy. Their predecessors replaced the write by a stub, which no shutdown can end.

**Cost.** Python uses the channelz functions of `grpc._cython.cygrpc`, as the package `grpcio-channelz` does.
