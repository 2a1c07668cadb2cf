// Runs the production TopologyUpdate and Controller in a simulated cluster, with random commands that
// overlap, and of which some are abandoned after their write.
#pragma once

#include <list>
#include <optional>
#include <string>

#include "controller/controller.h"
#include "model/topology_update.h"
#include "sim/cluster/simulated_cluster.h"

namespace tideline::sim {

class SimulatedOperator {
 public:
  static constexpr Duration kRepairDelay = std::chrono::seconds(12);

  explicit SimulatedOperator(SimulatedCluster& cluster);
  SimulatedOperator(const SimulatedOperator&) = delete;
  SimulatedOperator& operator=(const SimulatedOperator&) = delete;
  ~SimulatedOperator() { stop_controller(); }

  void set_issuing_commands(bool is_issuing) { is_issuing_commands_ = is_issuing; }
  void stop_controller() { environment_.scheduler.cancel_group(tasks_); }
  // Describes a command, a move or a split that has not ended, or a node with an old topology. Returns an
  // empty string if there is none.
  std::string find_unfinished_work() const;

 private:
  struct PendingUpdate {
    TopologyUpdate update;
    bool is_of_controller = false;
    bool abandons_write = false;
    SendHandle send;
  };

  void run_iteration();
  void run_controller();
  TopologyUpdate::Change draw_command();
  void start_update(TopologyUpdate::Change change, bool is_of_controller);
  // Returns true once the update has ended.
  bool advance_update(PendingUpdate& pending);

  SimulatedCluster& cluster_;
  Environment& environment_;
  const TaskGroup tasks_;
  bool is_issuing_commands_ = true;
  std::list<PendingUpdate> updates_;
  uint64_t update_count_ = 0;
  AbsenceTracker absences_{kRepairDelay};
  NodeId controller_node_ = kNoNode;
  std::optional<Controller> controller_;
  Time next_controller_time_;
  // The start of the controller's last completed update, and of its current one.
  Time read_time_;
  Time pending_read_time_;
  Time last_command_time_;
};

}  // namespace tideline::sim
