# 401: A reload of an archiver ends all of its streams

**Found by** a tester (a model), whose SIGHUP cost 21 of 40 consumers their stream.

**Cause.** A stream ended at its first batch after any reload, so that its next call was checked again. [Idle connections](402-idle-connections-fill-the-feed-port.md) had filled the port, which would keep the consumers from returning.

**Fix.** The stream repeats the check itself. It ends only if that fails, or if the caller may now read other prefixes, which select the changes in its batches.

**Test.** `test_reload_ends_only_the_feed_streams_whose_read_grant_has_changed` in `tests/server/test_revocation.py`. In the tester's script, all 40 consumers now continue.

**Cost.** None.
