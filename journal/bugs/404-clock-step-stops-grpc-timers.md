# 404: After a step back of its clock, an archiver never reconnects to a restarted node

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** Each machine's clock in turn was an hour ahead for 4 s. After a later rolling restart of the nodes, the archive and the feed stopped, and the archivers logged "Connection refused" for healthy nodes.

**Cause.** Debian's Abseil waits on a futex with a deadline on `CLOCK_REALTIME`, and gRPC's timer threads use it. So a step back stopped the timers of the process for the length of the step.

**Fix.** The program defines `syscall` itself, and converts such a deadline to a timeout (`src/cli/monotonic_waits.cc`). That covers nodes and commands too. The first version made it a monotonic deadline, which hung under a libfaketime that also shifts that clock.
Replacing a failed channel would have left the call deadlines and keepalives stopped. Shorter waits do not help, since any wait that spans the step lasts. Replacing Abseil's semaphore depends on its internals.

**Test.** `test_timeouts_and_reconnects_survive_a_step_back_of_the_clock` in `tests/archive/test_archiver_faults.py`.

**Cost.** One clock read for each timed wait. A step in the microseconds between Abseil's reading of the clock and the conversion still prolongs that wait. Programs that link the C++ library keep Abseil's behaviour.
