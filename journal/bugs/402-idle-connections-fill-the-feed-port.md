# 402: Idle connections fill the feed's port

**Found by** a tester (a model), as a lead.

**Symptom.** An archiver takes at most 1,024 connections, and kept an authenticated one for ever, also without a stream. Leaked channels could thus lock out all consumers.

**Fix.** The archiver closes a connection that has had no stream for 5 s. A gRPC channel reconnects at its next call.

**Test.** `test_archiver_closes_a_connection_without_a_stream` in `tests/server/test_revocation.py`.

**Cost.** One handshake for a consumer that resumes after a pause. An authorized caller can still use up the slots with streams, or by reconnecting without end.
