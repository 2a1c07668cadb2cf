# Design review of 0.3.0

A model that wrote none of the code reviewed what has been added since 0.2.0, by reading and with scans for repeated lines, unused names, long functions, tests without an
assertion and references to missing pages.

| | Areas |
|---|---|
| Read the implementations | Quorums, elections, arbiters and moves; `worker.cc`; the controller and the topology; splits; `src/archive`; access rules; the admin clients and most new commands |
| Read in part | Retention, import and diagnostics; the order of the migration's steps; the retry loops and snapshots of the Go, TypeScript and Java libraries, and their feeds and Python's |
| Not read | The decoders of old formats, table rewriting, the C++ library, Python's retry loop, the libraries' choice of endpoints, and `tools/` |

It found one wrong answer, and no way to lose confirmed data.

## Findings

| | Finding | State |
|---|---|---|
| 1 | `purge` and `erase --wait` took any three replicas of a shard for all of its data. A tester (a model) found independently that they reported completion while a node whose copies had been replaced was down with the values. They never asked a node that the cluster file lacked, or that had joined since they began. The rule of completeness was written twice. | Fixed. The client follows the stored topology, and waits for every active node and for the log of one without replicas. `PurgeCompletion` tests it. On a local cluster, `erase --wait` now waits until such a node is removed, and returns after a join and a move. |
| 2 | `ClusterLoad`, `MoveProgress`, `Version` and `ShardLoad` each had two definitions in one namespace, and so had `load_word` and `store_word`. The program had one `~ClusterLoad`, that of `top`. The controller worked only because the compiler had inlined its own. | Fixed by renaming. The lint step runs `scripts/check_definitions.py`, because neither the compiler nor the linker reports this without link-time optimization. |
| 3 | An archiver never uploaded the spooled log of a shard that had moved away. | Found by a tester too, and fixed in `5da50d87`. |
| 4 | `AdminClient` also scheduled and matched digests, in a 51-line function of a 514-line file. | `ReplicaComparer` does that, without I/O. |
| 5 | Seven calls of the admin clients each built a context, a deadline and a stub. Their helpers were in the file for credentials. | One `call_method` in `admin/admin_rpc.h`. |
| 6 | Four callers each copied `--tls-dir` into the cluster's configuration, and four more removed `--site`. | `ConnectionFlags` does both. |
| 7 | The names of a shard's copies were joined twice. `throw_on_error` and `read_wall_clock` were written out once each. | One function each. |
| 8 | `is_membership_final` was documented as durable and not joint, but meant only durable. Its two users need no more: one reads both lists of voters, and the other only the copies. The reporter also deduplicated voters that were already distinct. | Renamed to `is_membership_durable`, and the dead step removed. |
| 9 | `cancel_move_if_stuck` and `describe_obstacle` were not technical names. | Renamed. `rival` and `victim` remain in tests, the checker and the catch-up log. |
| 10 | `protocol/worker.cc` is the largest file, with about 780 lines and three jobs: the iteration, the routing of messages, and the creation and release of replicas. The last has three sets of shards that make up one state per shard. | Open. It was being changed for speed and for replication, and a split would have needed the simulator's long runs again. |
| 11 | "Leaving or removed" is written as `membership > kActive` in five places, a conversion to seconds and the removal of a byte order mark in four each, and `get_stored_key_size` has no caller. | Open. The fixes are one line each, mostly in headers that much of the program includes. |
| 12 | The retry rule is implemented in five languages. | Open, since each library is native. The conformance suite runs one set of cases against them. The three that were compared treat every outcome alike. |
| 13 | Go's snapshot passes do not check that an answer is `SNAPSHOT`, as those of TypeScript and Java do. | Open. A read without operations has no other successful outcome. |
| 14 | `starts_with_guard` serves only the library of 0.1.0. | It stays, because those programs must keep working. |

No comment cited a missing page or kept a diary. Twelve changed tests have no assertion of their own; the four that were read check their outcome in a helper.
After `worker.cc`, the largest files had 514, 507, 491 and 491 lines. The longest function was `TransactionParser::read_top_level_fields`, with 83.

## The voting rule

[The earlier review](membership-review.md) compared the code with [the design](votes-belong-to-incarnations.md) on a fixed placement. Arbiters, moves, splits and the fast failover have since added
2,200 lines to that code. The arithmetic in `quorum.cc` is unchanged. This review compared the additions with the design, by reading only. Files are in `src/protocol/replication` unless they have a directory,
and names in lower case are planted bugs.

| Rule | Code | Planted bug | Verdict |
|---|---|---|---|
| A node without a copy votes by term and bound, and replies after the sync | `arbiters.cc` | `arbiter_ignores_bound`, `arbiter_replies_before_sync` | Holds |
| Any copy may campaign, a learner one timeout later; an empty child may not | `Election::can_be_elected` | `elect_empty_child` | Holds |
| The common end is reset when another node becomes a voter | `LeaderQuorum::complete_header` | `keep_common_end` | Holds |
| Each change of a voter is joint, and waits for the previous change | `LeaderQuorum::plan_move`, `copy_placement.cc` | `skip_joint_membership`, `overlap_membership_changes` | Holds. Replacing an unreachable learner does not wait either; it changes no list of voters. |
| Voters are at three sites | `find_slot`, `VoterPlacement::list_candidates` | | Holds |
| Only a durable position releases a node, and no leader releases itself | `get_release_index`, `plan_copy_change` | `release_before_durable` | Holds |
| A released node raises its bound and term, and syncs before it deletes | `Worker::State::delete_replica`, `ReplicaManager::post_change` | `release_without_bound` | Holds |
| It ignores a release if its log ends later | `Replica::accepts_release` | `release_later_log` | Holds |
| Nodes without a copy apply releases too | `follow_placement` | `release_only_copies` | Holds |
| A disk fault ends at a durable epoch that names no other incarnation | `advance_admission`, `Arbiters::handle_request` | | Held for copies. An arbiter dropped its mark of a loss one step earlier, at the durable joint membership, and now waits for the final one. The mark only detects faults at two sites. |
| A vote counts only from a process that was heard before the election | `Election::handle_successor_vote` | `reuse_successor_vote`, `ignore_voter_log` | The design has no unrequested vote. One is sent and accepted only within a quorum of listed incarnations, which have forgotten nothing, and still names the candidate's process. |
| A leader ignores an older topology | `plan_copy_change` | | Holds |
