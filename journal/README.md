# Journal

Why Tideline is built as it is: each problem, the options that were tried with their numbers, and the wrong guesses.
Entries describe the code of their time. [The manual](../README.md#documentation) describes the present.

- [decisions/](decisions) has one file for each design decision, and the patches of designs that lost.
- [bugs/](bugs) has one file for each bug, named by its number, if it has one, and its symptom. Each gives the
  cause, the fix, its test and its cost. `suspected-*.md` list leads and their verdicts.

## Decisions

- [Access control](decisions/access-control.md)
- [Admission control and slow clients](decisions/admission.md)
- [Memory that no pool counts](decisions/allocator-fragmentation.md)
- [Packing the log and applying it on three copies](decisions/applying-the-log.md)
- [Arbiters](decisions/arbiters.md)
- [When an archive may delete](decisions/archive-age-and-erasure.md)
- [The archive and the feed across a split](decisions/archive-and-splits.md)
- [Backup and restore](decisions/archive.md)
- [The backlog of an outage](decisions/backlog-in-clients.md)
- [Backlogs, and iterations under overload](decisions/backlogs.md)
- [Baseline](decisions/baseline.md)
- [Keeping the benchmark away from live data](decisions/benchmark-safety.md)
- [Checks that were changed for 0.4.0](decisions/changed-checks-of-0.4.0.md)
- [Many client connections, and TCP BBR](decisions/client-connections.md)
- [The CPU time of clients and of the front end](decisions/client-cpu.md)
- [Which nodes a library uses](decisions/client-endpoints.md)
- [Client libraries](decisions/client-library.md)
- [The clock guard](decisions/clock-guard.md)
- [An identity for each life of a cluster](decisions/cluster-incarnation.md)
- [A schema and cluster versions for the peer protocol](decisions/cluster-versions.md)
- [Column pages](decisions/column-pages.md)
- [The cost of the commit path](decisions/commit-path.md)
- [Contradictions and weakened promises](decisions/contradictions-and-weakened-promises.md)
- [The controller: repair, drains and balancing](decisions/controller.md)
- [What the fixes cost](decisions/cost-of-fixes.md)
- [Stores that stay level as they deepen](decisions/deep-stores.md)
- [Design review of 0.3.0](decisions/design-review-0.3.0.md)
- [Finding hot accounts and the causes of slow requests](decisions/diagnostics.md)
- [The disk at 1,000,000/s](decisions/disk-contention.md)
- [Damaged, missing and deleted files](decisions/disk-damage.md)
- [The encoding of epochs](decisions/epoch-encoding.md)
- [Deadlines of erasures, and the age of stamps](decisions/erasure-deadlines.md)
- [Expressions and snapshots in the API](decisions/expression-and-snapshot-api.md)
- [A failover of half a second](decisions/fast-failover.md)
- [The feed in a week of archive, with sixteen consumers behind](decisions/feed-at-full-size.md)
- [Where a feed starts, and when it leaves a server](decisions/feed-start-and-failover.md)
- [The change feed](decisions/feed.md)
- [The cost of flushes and merges](decisions/flush-cost.md)
- [Fuzzing the parsers that need a cluster](decisions/fuzzing.md)
- [Deleted rows, wide partitions and expensive scans](decisions/garbage-collection.md)
- [Replicas that run but cannot work](decisions/gray-failures.md)
- [Hand-overs between threads, and five cores](decisions/hand-overs.md)
- [The history checker](decisions/history-checker.md)
- [Tables for history and for time-ordered ids](decisions/history-tables.md)
- [Overload of a hot shard](decisions/hot-shard-overload.md)
- [Import](decisions/import.md)
- [Request ids of interactive transactions](decisions/interactive-request-ids.md)
- [Execution without overlay keys](decisions/keyless-execution.md)
- [Stamps that understate the time](decisions/late-stamps.md)
- [What a partition makes impossible](decisions/limits-of-partitions.md)
- [What a small budget refuses](decisions/limits-of-small-budgets.md)
- [Links that fail while they look connected](decisions/link-failures.md)
- [The load generator and its audit](decisions/load-generator.md)
- [Controlling the processes of a local cluster](decisions/local-cluster.md)
- [Lock queues, retries at the origin, and the choice of origin and decider](decisions/lock-queues.md)
- [The write-ahead log](decisions/log.md)
- [Checks that were loosened, or that avoided a fault](decisions/loosened-checks.md)
- [Measurements of 0.3.0 on one machine](decisions/measurements-of-0.3.0.md)
- [Measurements of 0.4.0 on one machine](decisions/measurements-of-0.4.0.md)
- [Measurements until 0.2.0](decisions/measurements-until-0.2.0.md)
- [Review of incarnations, request ids and their replaced tests](decisions/membership-review.md)
- [Keeping to the memory budget](decisions/memory-budget.md)
- [One migration module](decisions/migration.md)
- [The capacity targets that release 0.3.0 misses](decisions/missed-capacity-targets.md)
- [Moving copies](decisions/moving-copies.md)
- [Libraries for Go, TypeScript and Java](decisions/native-libraries.md)
- [Connections, logs and health of a node](decisions/node-operation.md)
- [Routing packets once per node](decisions/packet-routing.md)
- [CPU per transaction on the way to 1,000,000/s](decisions/performance.md)
- [Plain items that look like history](decisions/plain-items-and-history.md)
- [Epoch watermarks, dependency tracking and the consistent cut, beside published work](decisions/prior-art.md)
- [A profile-guided build](decisions/profile-guided-build.md)
- [The independent check of 0.3.0](decisions/promise-check-0.3.0.md)
- [The final check of 0.4.0](decisions/promise-check-0.4.0.md)
- [Checking the documented promises from outside](decisions/promise-check.md)
- [The protocol core: where it departs from the first design](decisions/protocol-core.md)
- [Release checks of 0.3.0](decisions/release-checks-0.3.0.md)
- [The checks of the release 0.4.0](decisions/release-checks-0.4.0.md)
- [Creating, deleting and forking replicas in a running node](decisions/replica-lifecycle.md)
- [The fixed cost of an epoch](decisions/replication-fixed-cost.md)
- [The rule of request ids](decisions/request-id-rule.md)
- [The scope and the digest of a request id](decisions/request-ids.md)
- [The node repeats aborted sends](decisions/resends-in-the-node.md)
- [Resident tables](decisions/resident-tables.md)
- [The thresholds of memory, queues and disk space in 0.2.0](decisions/resource-thresholds.md)
- [Retention and erasure](decisions/retention.md)
- [How a library learns that a node is revoked](decisions/revocation-in-callers.md)
- [Reading rows at an earlier clock](decisions/row-versions.md)
- [Scaling out to 40 machines](decisions/scale-out.md)
- [Scans, and rejections for size](decisions/scans-and-limits.md)
- [Scheduling rules and the alternative designs](decisions/scheduling.md)
- [Tables that are built once](decisions/shipped-tables.md)
- [Simulating the operator and the controller](decisions/simulated-operator.md)
- [The deterministic simulator](decisions/simulator.md)
- [Slow servers and a lost site among many servers](decisions/slow-servers.md)
- [Snapshot reads](decisions/snapshot-reads.md)
- [The speed of a snapshot transfer](decisions/snapshot-transfer.md)
- [The pause of a split](decisions/split-pause.md)
- [Splits](decisions/splits.md)
- [Clients that lack CPU time](decisions/starved-clients.md)
- [Statements from the disk](decisions/statements-from-disk.md)
- [The layout of the store](decisions/storage-layout.md)
- [Storage simulation](decisions/storage-simulation.md)
- [Rebuilding a damaged store in a running node](decisions/store-rebuild.md)
- [The stored topology, and finalizing an upgrade](decisions/stored-topology.md)
- [Tests run without their fixes](decisions/tests-without-their-fixes.md)
- [Threads of a node](decisions/threading.md)
- [The cluster's time in expressions](decisions/time-in-expressions.md)
- [One set of timeouts](decisions/timeouts.md)
- [The peer transport](decisions/transport.md)
- [The target on 20 servers, and the headroom on 40](decisions/twenty-and-forty-servers.md)
- [Two copies, or an arbiter](decisions/two-copies-or-an-arbiter.md)
- [What a node does while it does not know the time](decisions/unknown-time.md)
- [Votes belong to incarnations](decisions/votes-belong-to-incarnations.md)
- [When a replica may vote](decisions/voting-rule.md)
- [Where the time goes](decisions/where-the-time-goes.md)
- [The capacity of the workers](decisions/worker-capacity.md)
- [Workloads and faults near capacity](decisions/workloads-and-faults.md)
