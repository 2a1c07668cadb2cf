# Bug 57: a handover aborted contended sends and cross-shard reads

**Found by** two independent testers (models), of the commit protocol and of histories.

**How it showed.** Rolling restarts aborted up to 2% of the sends on contended accounts, after their provisional answers. Each leader move aborted about one cross-shard read.

**Cause.** Only the leader that began a send had its transaction, and a retry may not move to another term under the same send id. So a waiting retry was aborted,
and the next leader reported a lock conflict instead of retrying. Its query about a restored prepare could also overtake the decision of a read, which the
decider does not keep, and was answered with a presumed abort.

**Fix.** A leader that steps down returns each send that has had an attempt to its gateway. When the gateway would report it as aborted by a lock conflict, a leader change or
a presumed abort, it submits it again under a new send id. That is as safe as a client's resend, since the abort is definite. The message carries the provisional verdict,
so the send still commits only with those results.

Rejected:
- Draining the origin's attempts before the handover. Contended retries can outlast the handover's timeout, and new sends would have to wait meanwhile.
- Forwarding a retry to the next leader. A late abort of the earlier attempt could reach the client while the retry commits.
- Keeping every transaction at the gateway. All sends would pay for a copy.

**Tests:** `tests/scenarios/contended_handover_test.cc`. 100 random seeds submit about 150 sends again.

**Cost.** A new peer message, and one more byte in each `Submit`. An interrupted send takes one more attempt. A transaction over 4 KiB is kept only if the gateway's pool for results has capacity.
