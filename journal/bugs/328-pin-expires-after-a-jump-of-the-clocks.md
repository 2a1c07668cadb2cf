# 328: A snapshot that is pinned just after the stamps have jumped expires at once

**Found by** the seeded test of the archivers, once it had clock jumps. Its step with a jump of 30 s failed in 4 of 36 runs.

**Symptom.** The first page of a new pin was aborted with `snapshot_expired`.

**Cause.** A worker ignores the lease of a clock that is over 3 s ahead of all that it has heard, since a forged token could otherwise retain every write. It hears the leaders' clocks only with their heartbeats, and a new pin can be faster.

**Fix.** The check applies only to renewals, whose clock comes from a client. A granted clock comes from the leaders.

**Test.** `NearbySites.PinRightAfterAJumpOfTheClocksIsReadable`, which failed at its fourteenth jump without the fix. The step above then passed 12 of 12 runs.

**Cost.** None.
