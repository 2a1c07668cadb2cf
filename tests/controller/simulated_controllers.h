// Runs the production ControllerHost in each process of a simulated cluster, as ControllerThread does.
#pragma once

#include <map>
#include <memory>
#include <optional>

#include "controller/controller_host.h"
#include "controller/simulated_updates.h"

namespace tideline::sim {

class SimulatedControllers {
 public:
  static constexpr Duration kRepairDelay = std::chrono::seconds(12);

  SimulatedControllers(SimulatedCluster& cluster, SimulatedUpdates& updates)
      : cluster_(cluster), updates_(updates) {}

  // Runs the iterations that are due.
  void run_iterations();
  // Returns the status of the controller beside the leader of shard 0, if that plans.
  std::optional<ControllerStatus> get_status() const;

 private:
  struct Instance {
    Instance(NodeId node, uint64_t process) : process(process), host({.repair_delay = kRepairDelay}, node) {}

    const uint64_t process;
    ControllerHost host;
    Time next_iteration_time = Time::min();
    bool is_updating = false;
  };

  // Returns null unless the workers of `node` run.
  std::shared_ptr<Instance> find_instance(NodeId node) const;
  void run_iteration(SimulatedNode& node, const std::shared_ptr<Instance>& instance);
  void send_report(SimulatedNode& sender, NodeId controller_node);
  void start_update(NodeId node, const std::shared_ptr<Instance>& instance, TopologyUpdate::Change change,
                    std::optional<ControllerHost::WritePosition> read_position);

  SimulatedCluster& cluster_;
  SimulatedUpdates& updates_;
  std::map<NodeId, std::shared_ptr<Instance>> instances_;
};

}  // namespace tideline::sim
