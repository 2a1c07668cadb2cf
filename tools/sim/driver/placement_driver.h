// Changes the topology at random while a run lasts, as operators and the controller do: it moves copies,
// redirects and cancels moves in progress, and adds, drains and removes nodes.
#pragma once

#include <optional>
#include <vector>

#include "sim/cluster/simulated_cluster.h"

namespace tideline::sim {

class PlacementDriver {
 public:
  explicit PlacementDriver(SimulatedCluster& cluster);
  PlacementDriver(const PlacementDriver&) = delete;
  PlacementDriver& operator=(const PlacementDriver&) = delete;
  ~PlacementDriver() { scheduler_.cancel_group(tasks_); }

 private:
  void run_step();
  void move_copy(Topology& topology);
  void add_node(Topology& topology) const;
  void drain_node(Topology& topology);
  // Ends the moves and the drains that the leaders report as complete.
  void finish_changes(Topology& topology);
  // Replaces the desired copy `index` of `shard`. Returns false if no node can take it.
  bool replace_copy(Topology& topology, ShardId shard, size_t index);
  std::optional<PlacementStatus> find_placement(ShardId shard) const;

  SimulatedCluster& cluster_;
  Scheduler& scheduler_;
  Random& random_;
  const TaskGroup tasks_;
  const Duration max_interval_;
};

}  // namespace tideline::sim
