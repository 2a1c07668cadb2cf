// Runs the controllers of a simulated cluster, and issues random commands. These overlap, and some are
// repeated or abandoned after their write.
#pragma once

#include <optional>
#include <string>

#include "controller/simulated_controllers.h"

namespace tideline::sim {

class SimulatedOperator {
 public:
  explicit SimulatedOperator(SimulatedCluster& cluster);
  SimulatedOperator(const SimulatedOperator&) = delete;
  SimulatedOperator& operator=(const SimulatedOperator&) = delete;
  ~SimulatedOperator() { stop_controller(); }

  void set_issuing_commands(bool is_issuing) { is_issuing_commands_ = is_issuing; }
  void stop_controller() { environment_.scheduler.cancel_group(tasks_); }
  // Describes a command, a move or a split that has not ended, or a node with an old topology. Returns an
  // empty string if there is none.
  std::string find_unfinished_work() const;
  std::optional<ControllerStatus> get_controller_status() const { return controllers_.get_status(); }

 private:
  void run_iteration();
  void issue_command(TopologyUpdate::Change command);
  // Forbids the site that a copy is leaving, without waiting for its move.
  void forbid_outgoing_site();
  // Returns an empty function if the command refuses to start.
  TopologyUpdate::Change draw_command();
  bool can_split_shard(ShardId parent) const;

  SimulatedCluster& cluster_;
  Environment& environment_;
  const TaskGroup tasks_;
  SimulatedUpdates updates_{cluster_};
  SimulatedControllers controllers_{cluster_, updates_};
  bool is_issuing_commands_ = true;
  // The share of the commands that are splits.
  const double split_probability_;
  size_t pending_command_count_ = 0;
  TopologyUpdate::Change last_command_;
};

}  // namespace tideline::sim
