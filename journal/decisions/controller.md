# The controller: repair, drains and balancing

## Problem

Added nodes held no data, and a lost site left two copies until an operator replaced it. Leaders can converge to desired copies, but something has to choose
those. [The manual](../../docs/internals/topology.md#the-controller) describes the result. These were the choices.

## How reports reach the controller

| Option | Verdict |
|---|---|
| The controller polls `GetStatus` over gRPC | Needs the client ports open between sites, and sees another network than replication does: a node that is cut off from its peers would look present |
| Each node pushes a frame over its peer link | Chosen. One small frame per node and second, whatever the cluster's size |

Absence comes from the links and not from the reports, and every node sums it. Otherwise the loss of the controller's own site would restart the ten minutes.

## What the topology stores

It stores no steps. It has the desired copies, the outgoing nodes, and the preferred sites. The outgoing nodes make "may this node hold a copy" a question that
the topology alone answers, for the removal and for limits per node. Without the preferred sites, a repair would move a region's leaders away for good.

`remove-node` could miss an arbiter, because a leader may hand out a slot until it has the topology that forbids it. A check in the command would read
statuses of different moments. So the controller sets `is_drained`, and the removal is refused without it, in the same transaction that makes the change.

## The measure of balance

One number per shard cannot balance leaders, write rates and disks at once. The planner minimizes a weighted sum of squares over four dimensions, and takes a
move only if the difference between its nodes exceeds 1.5 times the copy's load and 8% of a fair share. The counts of leaders and copies make an idle cluster
balance too, and need no averaging time.

| Weight of the write rate, relative to a count | Worst ratio of two nodes' work in the model (64 shards, a tenth of them up to six times as busy, 10 seeds) |
|---|---|
| 8 | 1.22 |
| 20 | at most 1.2; chosen |

A first test expected at most five moves under 5% of noise, and saw nine. They were moves just below the threshold, each made once, so the test now checks that
no copy oscillates.

The measure of work is the log bytes that a copy applies. It exists on followers too, so its average survives a failover. Worker time would include reads, but
one worker runs several shards, and timing each of their calls costs on the critical path.

An overloaded node still takes part in one move at a time. Pausing it would starve the case for which nodes are added.

## A rebuild without peers

`tideline chaos` killed all nodes of a grown cluster and replaced a disk. `rebuild` then derived another fingerprint from the changed cluster file, and its peers
refused the node. The command cannot know that the file has changed. `rebuild --topology-from` now reads another node's `topology` file, and the local cluster passes it.

## What was measured

`scripts/benchmark_membership.py` ran once per case, at only 5,000 payments a second with 50,000 accounts, 10 shards and one worker per node. The machine had a load
average above 100 on 32 cores, and the p99 excess was above 50 ms before any step, so these runs say nothing about latency. The run at 250,000 a second is still to do.

| Step | Time | Result |
|---|---|---|
| Five nodes grow to ten | 24 s | Each node has one leader and three copies |
| Every shard splits | 20 s | |
| Ten nodes shrink to five | 23 s | |
| A site is destroyed, with a `repair_delay` of 10 s | 16 s | Three copies of every shard |
| A second site is destroyed | 18 s | Three copies of every shard |

Every arrival was confirmed, the audits passed, and the resends were duplicates. CPU time was not balanced: about 0.33 cores on each site's first node, and 0.19 on
the added one. The likely cause is that the clients stay connected to the first node, whose work as a gateway the controller does not measure.

Six runs of `tideline chaos` with moves passed, three of them with splits. One found the problem with `rebuild` above. One more, at a load average near 190, timed out
before its first fault with lagging shards and one without a leader; its cause was not examined, and its seed passed later.

## Replaced tests

Two tests of `MembershipTest` removed an added node at once. Balancing now gives it copies, so they drain it first; their checks are unchanged. Two calls of `status` in one of them now wait for health, because they coincide with moves.

## Growing at 250,000 a second

One run of `scripts/benchmark_membership.py grow` on 54463bfe, with 32 cores and 40 million accounts, was stopped after 280 s, so it has no audit and no latencies. Five nodes had grown to ten by then. The two nodes of
a site differed in CPU time by 5 to 24%. The added nodes led 8 or 9 shards and the original ones 4 or 5, while they held 13 to 15 and 23 to 25 copies.
