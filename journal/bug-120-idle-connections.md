# Bug 120: silent connections keep new clients from a node

**Found by** a developer (a model), from a remark in `node-operation.md` (K37).

**Symptom.** A peer kept 132 silent connections to a node with a limit of 128, and replaced each that was closed. A new client got no connection in 25 s, in
two of three runs. It needs no certificate, since it starts no handshake. Open connections are not affected.

**Cause.** At the limit the listener closes the newest connection. The handshake timeout frees slots, but whoever connects most often takes them.

**Open; not attempted.** Closing the oldest connection that has sent nothing is defeated by one byte. The listener has to know which connections have
authenticated, and gRPC 1.51 reveals that only at their first call. Left to try: let the front end report each caller's address to the listener, which then replaces the oldest
connection without a call, preferably from the host that has most of them.

**Test.** `tests/reproductions/idle_connections_exclude_clients.py`, expected to fail.
