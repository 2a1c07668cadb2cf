# Bug 380: a C++ client took its own wait for a core for the node's tick

**Found by** a second reader (a model) of a [loosened check](../decisions/changed-checks-of-0.4.0.md#restored).

**Symptom.** With large batches and a wait of 300 us for a core, `PollSchedule` paused for 600 us, although the node answered every 100 us and a larger batch saves nothing.

**Cause.** The thread sleeps for two thirds of the time between two polls that find answers. That time includes its own pause and its wait, so the pause converged to twice the wait.

**Fix.** That pause is shortened by the average wait. The rule for small batches is unchanged.

**Test.** `WaitForCoreLengthensPauseOnlyOfSmallBatches`, with its first bound of 400 us. It failed with 600 us without the fix.

**Cost.** A client that waits for a core, and already sends over 64 requests at a time, wakes more often. That was not measured on a cluster.
