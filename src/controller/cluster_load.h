// The input of the placement policy: the latest reports of the nodes, merged by node and by shard.
#pragma once

#include <set>
#include <vector>

#include "controller/absence_tracker.h"
#include "controller/load_report.h"
#include "model/topology.h"

namespace tideline {

struct NodeLoad {
  Presence presence = Presence::kPresent;
  // Null if the node has sent none recently.
  const LoadReport* report = nullptr;
  // A move to it has recently stalled.
  bool has_stalled_move = false;
  // It has recently lacked CPU time, so it gets a copy only if no other node can. See SlowNodeTracker.
  bool is_avoided = false;
  // For how long it has, or 0 if it does not at present.
  Duration slow_duration{0};

  bool is_reporting() const { return report != nullptr && presence <= Presence::kOnProbation; }
  bool can_receive_copies() const {
    return presence == Presence::kPresent && report != nullptr && !report->is_impaired && !has_stalled_move;
  }
};

struct ShardLoad {
  // kNoNode and null if no leader of the latest term has reported.
  NodeId leader = kNoNode;
  const ReplicaLoad* leader_load = nullptr;
  // The median of its copies, since a new one has only a short average.
  uint64_t log_rate = 0;
  // See RateHistory. Without one, it equals `log_rate`.
  uint64_t long_term_log_rate = 0;
  // One partition has most of its writes.
  bool has_dominant_partition = false;
  // That of its largest copy.
  uint64_t stored_bytes = 0;
  // The copies that have reported to be complete.
  int complete_copy_count = 0;
};

// It points into the reports.
struct ClusterLoad {
  // `nodes` is indexed by NodeId.
  ClusterLoad(const Topology& topology, std::vector<NodeLoad> nodes);

  // Returns null if `node` has not reported a replica of `shard`.
  const ReplicaLoad* find_replica(NodeId node, ShardId shard) const;

  std::vector<NodeLoad> nodes;
  std::vector<ShardLoad> shards;
  // Balancing is in progress at these sites. At the others, only a larger imbalance starts it.
  std::set<SiteId> unbalanced_sites;
};

// Returns the desired copies of the moving `shard` that are not yet voters. Requires a leader's report.
std::vector<NodeId> list_incoming_nodes(const Topology& topology, const ClusterLoad& load, ShardId shard);

}  // namespace tideline
