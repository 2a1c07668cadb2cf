# Closing a client waits for a write to a paused node

**Found by** earlier reviews (models).

**Symptom.** With 28 MiB of writes to a paused node, closing took 17.4 s in C++ and 8.6 s in Python, in one run each.

**Cause.** gRPC cannot cancel a write that waits for TCP, and ends it only at `TCP_USER_TIMEOUT`.

**Fix.** C++ shuts the socket down, which then took 0.04 s. It finds the socket by its descriptor and `SO_COOKIE`, since gRPC may have closed it. grpcio has no access to its sockets, so Python's `Client.close` leaves the wait to the client's thread once the requests have ended, and took 0.5 s. A `fork` waits for that thread, which took 8.5 s.

`AsyncClient.close` still awaits the write, without blocking its event loop. An operation that outlived the loop would log errors and break a later `fork`.
This is known issue 267, and `test_async_close_does_not_wait_for_a_blocked_write` is expected to fail. It replaces the write by one that outlasts its cancellation.

**Test.** `ChannelSocketTest`, and `test_close_does_not_wait_for_a_blocked_write`.

**Cost.** None.
