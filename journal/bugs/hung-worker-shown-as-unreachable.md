# `status` showed a node with a hung worker as unreachable

**Found by** independent testers (models), by reading and as a remark on planned stops.

**Symptom.** `status` blamed the network for a blocked worker. While the status was polled, 7 of 25 planned stops took 5.1 s instead of 0.1 s.

**Cause.** A node always waited 5 s for its workers: longer than the command's 2 s, and also for workers that had stopped meanwhile.

**Fix.** It waits for three quarters of the caller's time at most, and only while the workers run. The call still fails as `UNAVAILABLE`, with trailing metadata
from which `status` names the cause. A partial status was rejected, because programs would read its missing counters as zero.

**Tests.** `UnresponsiveWorkerTest`.

**Cost.** `status` reports a worker that takes 1.5 s, where it tolerated 2 s.
