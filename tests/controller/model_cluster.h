// A controller with model nodes, whose leaders complete a move in a fixed time. It runs in virtual time.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "controller/controller.h"
#include "controller/split_age_meter.h"

namespace tideline {

class ModelCluster {
 public:
  static constexpr int kMoveSeconds = 3;

  // The default sites with one node each.
  explicit ModelCluster(int shard_count = 20, const ControllerOptions& options = {}, size_t site_count = 5);

  NodeId add_node(const std::string& site);
  NodeId get_node(const std::string& name) const { return topology.find_node(name); }
  // Checks the invariants of the placement after each second.
  void run_for(Duration duration);
  void restart_controller() { controller_.emplace(options_, absences_); }

  ControllerStatus get_status() const { return controller_->get_status(topology, now_); }
  size_t count_leaders(NodeId node) const;
  size_t count_moving_shards() const;
  size_t count_changes(std::string_view text) const;

  Topology topology;
  std::set<NodeId> absent_nodes;
  std::set<NodeId> overloaded_nodes;
  // They are present, but their copies are behind.
  std::set<NodeId> catching_up_nodes;
  // They never complete a copy.
  std::set<NodeId> stalled_nodes;
  // Their incoming copies catch up, but never get a slot.
  std::set<NodeId> blocked_nodes;
  std::vector<ShardId> dominated_shards;
  std::map<NodeId, uint64_t> disk_bytes;
  // The default is that of a quiet machine.
  std::map<NodeId, uint32_t> wake_delays_us;
  std::map<ShardId, NodeId> arbiters;
  std::map<ShardId, uint64_t> log_rates;
  std::map<ShardId, uint64_t> stored_bytes;
  std::vector<std::string> changes;
  // The most moves that one node has received at a time.
  int max_incoming_count = 0;

 private:
  struct ModelShard {
    std::vector<NodeId> copies;
    uint64_t placement_version = 0;
    int move_seconds = 0;
  };

  NodeId find_leader(ShardId shard) const;
  void converge_shard(ShardId shard);
  LoadReport make_report(NodeId node);
  void check_placement();

  const ControllerOptions options_;
  Time now_ = Time(std::chrono::hours(24));
  AbsenceTracker absences_;
  SplitAgeMeter split_age_;
  std::optional<Controller> controller_;
  std::vector<ModelShard> shards_;
};

}  // namespace tideline
