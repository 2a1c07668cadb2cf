# The cluster's time in expressions

**Problem.** A caller had to pass the time as a constant. A capture that was built before a hold's expiry and sent after it committed, and a repeat that computed the time again was an id conflict.

**Decision.** `Expression.now` is the clock of the shard that evaluates the operation, raised to the leader's time of day. The digest covers the node, not its value, so a resend stays a duplicate. Replicas
apply effects, so they need no clock. The epoch that confirms the answer logs the clock, so once any answer has seen a hold expired, no later leader can capture it.

| Rejected | Why |
|---|---|
| One value for the transaction, from its gateway or origin | A piece can wait 5 s for locks, and would then capture with an old time, after a read had seen the hold expired. |
| The commit's stamp | It exists only after all shards have voted, and a condition decides a vote. |
| The leader's time of day alone | It can go backwards, at a step of the clock or a failover. |

The cost is that two shards of one transaction get different values. A transaction that needs one stores it in the exporter and reads it back. If most sites' clocks were once ahead, the value stays
there, as stamps do, until the true time catches up. A remote piece that uses it has no provisional answer, because the origin cannot predict it.

**Tests.** `ClusterTime` in `tests/scenarios`, and `test_expired_hold_is_not_captured_and_its_resend_is_a_duplicate`. The history checker does not generate it.
