# Simulating the operator and the controller

## Problem

The simulator published topologies directly, and the controller had only a model whose moves always end. So nothing ran the two together, and [bug 217](../bugs/217-move-to-arbiter-site-blocks-repair.md), a cycle between them, was found only on real processes.

## Design

`tests/controller/operator_simulation_test.cc` runs the production `TopologyUpdate` and `Controller` on the simulated cluster. Random commands overlap, and a fifth are abandoned after their write.
A run has random faults under the history checker's load, and then loses a node with copies for good while more commands arrive. After each phase, every move and split must end, no move may stay queued, and all nodes must have the stored topology.

It is a test of its own and not a part of `tideline-sim`, whose seeds would otherwise all change their meaning. `TIDELINE_OPERATOR_SEED_COUNT` sets its number of seeds.

## Results

With the arbiter's and the planner's parts of the fix of bug 217 removed, 7 of the first 40 seeds fail with a move that never ends: 8, 22, 24, 29, 33, 37 and 39. With the fix, the first 3,000 seeds passed.

## What it does not cover

The threads around the controller, the gRPC services and the commands are not simulated, so it cannot find bugs 199, 200, 220 or 223. The controller sees a node as absent only while it is down, not while it is cut off.
It removes no node, and has no waivers, changes of retention or slow links of its own.
