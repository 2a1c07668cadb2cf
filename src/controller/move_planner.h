// The placement policy: a pure function from a topology and the load to the moves that should start.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "config/controller_options.h"
#include "controller/cluster_load.h"

namespace tideline {

// In the order of their priority.
enum class MoveReason : uint8_t {
  // The source has failed.
  kRepair,
  // The source is at a site that the shard may not use.
  kRelocate,
  kDrain,
  // The source lacks CPU time, and the target at its site does not.
  kSlowNode,
  // The target is at a preferred site of the shard, which a repair or a drain had left.
  kReturn,
  kBalance,
};

std::string_view get_name(MoveReason reason);

struct PlannedMove {
  ShardId shard = 0;
  NodeId source = kNoNode;
  NodeId target = kNoNode;
  MoveReason reason = MoveReason::kRepair;
};

struct MovePlan {
  // It has the moves.
  Topology topology;
  std::vector<PlannedMove> moves;
  // The copies that have to leave their nodes, but that no node can take. Their targets are kNoNode.
  std::vector<PlannedMove> blocked_moves;
};

// False while a node with copies is absent or still catches up. Optional moves then wait, because its load is
// on the others, and its catch-up needs the same links and disks.
bool is_cluster_stable(const Topology& topology, const ClusterLoad& load);

// Returns the moves that can start now. A shard that is moving gets only repairs.
MovePlan plan_next_moves(const Topology& topology, const ClusterLoad& load, const ControllerOptions& options);
// Returns those moves, and the later ones if the load stays as it is.
MovePlan plan_all_moves(const Topology& topology, const ClusterLoad& load, const ControllerOptions& options);

// Replaces one desired copy, and orders the copies by the shard's preferred sites. So a new copy at another
// site does not become the preferred leader.
void replace_replica(Topology& topology, ShardId shard, NodeId source, NodeId target);

}  // namespace tideline
