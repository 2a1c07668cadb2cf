#include "controller/simulated_controllers.h"

#include "controller/replica_load.h"
#include "model/residency.h"

namespace tideline::sim {
namespace {

constexpr double kReportLossRate = 0.1;

LoadReport make_report(const SimulatedNode& node) {
  LoadReport report{.topology_version = node.get_process()->get_topology().version,
                    .spare_disk_bytes = 1 << 30};
  for (const WorkerStatus& worker : node.get_worker_statuses()) {
    for (const ReplicaStatus& replica : worker.replicas) report.replicas.push_back(describe_replica(replica));
  }
  return report;
}

}  // namespace

void SimulatedControllers::run_iterations() {
  for (SimulatedNode& node : cluster_.get_nodes()) {
    if (!node.has_workers() || node.get_process()->is_paused()) continue;
    std::shared_ptr<Instance> instance = find_instance(node.get_id());
    if (instance == nullptr) {
      instance = instances_[node.get_id()] =
          std::make_shared<Instance>(node.get_id(), node.get_process()->get_start().process);
    }
    if (!instance->is_updating && node.get_clock().get_time() >= instance->next_iteration_time)
      run_iteration(node, instance);
  }
}

std::optional<ControllerStatus> SimulatedControllers::get_status() const {
  const NodeId leader = cluster_.find_leader(0);
  const std::shared_ptr<Instance> instance = find_instance(leader);
  if (instance == nullptr) return std::nullopt;
  SimulatedNode& node = cluster_.get_node(leader);
  return instance->host.get_status(node.get_process()->get_topology(), node.get_clock().get_time());
}

std::shared_ptr<SimulatedControllers::Instance> SimulatedControllers::find_instance(NodeId node) const {
  const auto entry = instances_.find(node);
  if (entry == instances_.end() || !cluster_.get_node(node).has_workers()) return nullptr;
  return entry->second->process == cluster_.get_node(node).get_process()->get_start().process ? entry->second
                                                                                              : nullptr;
}

void SimulatedControllers::run_iteration(SimulatedNode& node, const std::shared_ptr<Instance>& instance) {
  const Time now = node.get_clock().get_time();
  const Topology& topology = node.get_process()->get_topology();
  instance->next_iteration_time = now + ControllerHost::get_iteration_interval(topology);
  const NodeId controller_node = node.get_worker_statuses().front().shards[0].leader;
  instance->host.record_links(topology, controller_node, node.get_process()->get_links(), now);
  send_report(node, controller_node);
  if (std::optional<ControllerStep> step = instance->host.plan_step(topology, now)) {
    for (const std::string& change : step->changes)
      cluster_.get_environment().print_trace("controller of node {}: {}", node.get_id(), change);
    require_condition(check_residency(topology, step->topology).ok(),
                      "the controller has broken the residency");
    return start_update(node.get_id(), instance, make_step_change(*std::move(step)), std::nullopt);
  }
  const std::optional<ReplicaStatus> replica = node.get_replica_status(0);
  if (!replica) return;
  const ControllerHost::WritePosition position(replica->term, replica->applied_row_count);
  if (instance->host.begin_topology_read(position, now))
    start_update(
        node.get_id(), instance, [](Topology& /*topology*/) { return absl::OkStatus(); }, position);
}

void SimulatedControllers::send_report(SimulatedNode& sender, NodeId controller_node) {
  const std::shared_ptr<Instance> receiver = find_instance(controller_node);
  if (receiver == nullptr) return;
  if (const std::vector<LinkState>& links = sender.get_process()->get_links();
      controller_node != sender.get_id()) {
    const bool has_route = controller_node < links.size() &&
                           (links[controller_node].is_connected || links[controller_node].relay != kNoNode);
    if (!has_route || cluster_.get_environment().random.draw_bool(kReportLossRate)) return;
  }
  receiver->host.record_report(sender.get_id(), make_report(sender),
                               cluster_.get_node(controller_node).get_clock().get_time());
}

void SimulatedControllers::start_update(NodeId node, const std::shared_ptr<Instance>& instance,
                                        TopologyUpdate::Change change,
                                        std::optional<ControllerHost::WritePosition> read_position) {
  instance->is_updating = true;
  updates_.start_update({.gateway = node,
                         .change = std::move(change),
                         .timeout = ControllerHost::kUpdateTimeout,
                         .on_result = [instance, read_position](const absl::Status& status) {
                           instance->is_updating = false;
                           if (status.ok() && read_position)
                             instance->host.record_topology_read(*read_position);
                         }});
}

}  // namespace tideline::sim
