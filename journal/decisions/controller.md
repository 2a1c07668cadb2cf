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

## Replaced tests

Two tests of `MembershipTest` removed an added node at once. Balancing now gives it copies, so they drain it first; their checks are unchanged.
