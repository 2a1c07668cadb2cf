# Simulating the operator and the controller

## Problem

The simulator published topologies directly, and the controller had only a model whose moves always end. So nothing ran the two together, and [bug 217](../bugs/217-move-to-arbiter-site-blocks-repair.md), a cycle between them, was found only on real processes.

## Design

`tests/controller/operator_simulation_test.cc` runs the production `TopologyUpdate` and `ControllerHost` on the simulated cluster. Random commands split, move, drain, add and remove nodes, and change the permitted sites.
They overlap, a tenth are repeated, and a fifth are abandoned after their write. Each seed has six runs:

| Fault | Required meanwhile |
|---|---|
| Random faults, and then a node with copies is lost for good | Every move and split ends, and the lost copies are replaced. |
| Random faults under erasures and changes of retention | Every erasure completes. |
| All power fails, mostly during a step of a move or split, and one site stays down and is waived | Every shard gets a leader. |
| Two copies of a shard are down | Every shard with two running copies has a leader, whatever commands arrive. |
| A node is in a crash loop | Its copies leave it, unless no node can take them. |
| One epoch needs 5 to 25 s on each link, in half of the runs with a copy down | It is confirmed. |

After healing, no move may stay queued, all nodes must have the stored topology, and every shard must have a leader and three equal copies at permitted sites. Three of the runs have the history checker's load.
It is a test of its own and not a part of `tideline-sim`, whose seeds would otherwise all change their meaning. `TIDELINE_OPERATOR_SEEDS=FIRST,END` selects the seeds.

The first version had one `Controller`, told it which nodes were down, and let it read the topology at every step. That hid bugs 199 and 226, and every cut link.
The rules of the controller's thread therefore moved into `ControllerHost`, of which each simulated process now has one.

## Without the fixes

[A patch](simulated-operator-reverts.patch) turns each fix off, by the variable `REVERT`.

| Bug | Failed seeds | How |
|---|---|---|
| 199 | 2 of 150 | No node has the stored topology. Only the runs with a crash loop showed it; in the others, a later command mostly reads the row. |
| 203 | 17 of 1,000 of `tideline-sim` | It is the planted bug `erasure_follows_policy`. |
| 210 | 2 of 600 | The controller returns a copy to a forbidden site. |
| 217 | 11 of 150 | A move never ends. |
| 219 | 41 of 150 | The epoch is never confirmed. |
| 223 | 5 of 150 | The child of a healthy shard has no leader. |
| 224a; 224b | 11; 30 of 150 | A shard has no leader after the waivers. |
| 226 | 150 of 150 | The node keeps its copies. |

Bug 210 first survived 750 seeds, because a cancellation follows within a second if the target is absent. It showed once an operator forbade a site right after a move away from it had been accepted.

With the fixes, the slow links found [bug 323](../bugs/323-catch-up-is-sent-again-and-again.md).

## What it does not cover

The gRPC services and the commands' own code are not simulated. Of `split-shard`, only the check of the leaders runs. No run restores two sites, as bug 224c needs.
