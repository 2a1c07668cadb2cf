// Chooses the shards that are too busy or too large, and splits them one at a time.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "config/controller_options.h"
#include "controller/cluster_load.h"

namespace tideline {

// Returns a node that has reported too little disk space for a split of its copy of `shard`, or kNoNode. Each
// copy rewrites its files, and copies them if it cannot link them.
NodeId find_node_without_split_space(const Topology& topology, const ClusterLoad& load, ShardId shard);

class SplitPlanner {
 public:
  explicit SplitPlanner(const ControllerOptions& options) : options_(options) {}

  // Adds at most one split to `topology`, whose shards `load` describes, and returns its description.
  std::optional<std::string> plan_split(Topology& topology, const ClusterLoad& load, Time now);

 private:
  void record_new_shards(const Topology& topology, Time now);
  // Lowers the times that this planner has only assumed, as far as the nodes have observed.
  void apply_split_ages(const Topology& topology, const ClusterLoad& load, Time now);
  // Returns why `shard` needs a split, or an empty string.
  std::string find_reason(const Topology& topology, const ClusterLoad& load, ShardId shard, Time now) const;

  const ControllerOptions options_;
  // Indexed by ShardId: the last time at which the shard may have taken part in a split.
  std::vector<Time> split_times_;
};

}  // namespace tideline
