# 170: A change of leader restarts the wait for an arbiter

**Found** before release 0.3.0, and listed as a known issue.

**Symptom.** A copy failed, the shard changed its leader, and another machine rebooted. The shard had no arbiter yet, and waited for the first copy or a waiver.

**Cause.** Each leader counted the absence from the start of its own term.

**Fix.** Every worker measures how long each node has been unreachable, apart from the time in which it was cut off itself, and a new leader uses that.
The delay is now 2 s instead of 5. Safety does not depend on it; [the decision](../decisions/two-copies-or-an-arbiter.md) says what does.

**Test.** `ArbiterDelay.ContinuesAcrossAChangeOfLeader` replaces the expected failure. The reboot comes 3.5 s after the failure, instead of 7.5.

**What remains.** A reboot within about 3 s of the failure, or with three sites and no spare node, still waits. Without a third voter, a rebooted disk cannot be told from a restored one.

**Cost.** An absence of 2 to 5 s now costs four membership records in each shard, and exposes it to issue 221 meanwhile.
