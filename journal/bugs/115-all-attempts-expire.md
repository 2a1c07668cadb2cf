# Bug 115: all cross-shard attempts expired at a busy decider

**Found by** the simulator, in seed 5020112 of `37f6dcd`.

**Symptom.** After a pause, 176 requests were aborted at every resend for 120 s, on a healthy cluster.

**Cause.** An attempt expires after `attempt_expiry_epochs` of its decider. That seed has 20, and the resends alone made the deciders seal more in a round trip. The cluster file accepts 100, which a round trip of 220 ms
exceeds in the same way. The default of 10,000 is not affected.

**Fix.** An attempt lasts at least for its request's age, up to two round trips and a heartbeat. A first attempt still expires early, so the simulator keeps testing that path.

**Test.** `ShortExpiry.ResendCommitsAtABusyDecider` fails without it. It was not tried on real processes.

**Cost.** None with the default.
