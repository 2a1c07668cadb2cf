# One set of timeouts

Many files multiplied `election_timeout` by a factor of their own, so halving it for a faster failover would also halve the
tolerance for slow disks. `protocol/timeouts.h` names each timeout and its reason. Only one that waits for a failover or for
heartbeats may shrink with those settings. No existing value has changed.

These still derive from `election_timeout` where they are used. **The first four must move before that timeout is lowered.**

| Timeout | Factor | Place |
|---|---|---|
| A stalled log | 2 | `replication/replica_state.cc` |
| A stalled store, read or replication | 4 | `get_stall_timeout` in `replication/replica_state.h` |
| A leader that is cut off from its followers | 32 | `kCutOffStallFactor` in `leader.cc` |
| The store stall at which a follower declines leadership | 1 | `replication/follower.cc` |
| A leader without a quorum | 5 | `kQuorumTimeoutFactor` in `leader.cc` |
| Slow links | 1 | `replication/replica_state.cc` |
| Elections and their veto | 2/3 to 4 | `replication/election*.cc` |
| A silent follower or leader | 1 | `replication/follower_link.h`, `worker_services.h` |

A silent node is measured by [the failure detector](fast-failover.md), whose timeout is `Timeouts::node_failure`, so a faster failover did not need a lower `election_timeout`.
