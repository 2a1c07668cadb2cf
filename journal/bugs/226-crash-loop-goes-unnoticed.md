# A node in a crash loop was never replaced, got no probation and raised no alert

**Found** by three testers, all models. Absences of 252 s in total caused no repair at a `repair_delay` of 150 s. A node that was restarted within 0.7 s led again before each crash. 125 kills in 21 minutes fired no alert.

**Causes.** An absence under `repair_delay / 30` counted as a restart, whatever the sum. Both the controller and the probation saw a failure only once the link had timed out. No metric counted starts.

**Fix.** A link's state counts the peer's processes, so both see every restart. Short absences have a sum of their own, in which each counts for `repair_delay / 30`, at most 20 s. So 30 crashes in an hour cause a repair,
which continues while the node is up. Testing the plain sum first was rejected: one restart after an earlier long outage would have replaced the node, and restarts of 2 s would have needed 300 crashes.
The alert `TidelineNodeRestarting` uses the new metric `tideline_starts_total`.

**Tests.** `Repair.ReplacesANodeInACrashLoopButNotOneWithAFewRestarts`, `NodeWithFourShards.CrashesCauseProbationEvenIfTheRestartsAreImmediate`, `tests/diagnostics/test_alert_rules.py`.

**Cost.** A node whose links all drop 30 times in an hour is replaced too, until it has been present for five minutes.

**A side effect.** `SplitFaultTest` kills one leader three times, and then took 45 to 113 s, waiting out a probation that it had escaped before. The fixtures that wait for preferred leaders now set `leader_probation` to 1 s, as the simulator sets it to 100 ms, and it took 21 s.
A planned stop can also end between two of a peer's checks, so the probation now ignores a node whose term has ended with a handover.
