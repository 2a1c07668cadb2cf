#include "controller/controller_host.h"

#include <algorithm>

namespace tideline {
namespace {

constexpr Duration kIdleInterval = std::chrono::seconds(1);
// While copies move, so that the next move follows soon.
constexpr Duration kBusyInterval = std::chrono::milliseconds(250);
// A new controller first waits for the reports of all nodes.
constexpr Duration kStartDelay = 5 * kIdleInterval / 2;
// The controller's node reads the stored topology this often while shard 0 has writes.
constexpr Duration kReadInterval = std::chrono::seconds(1);

bool has_pending_step(const Topology& topology) {
  return std::ranges::any_of(topology.shards, &Topology::Shard::is_moving) ||
         std::ranges::any_of(topology.nodes, [](const Topology::Node& node) {
           return node.is_active() && node.is_draining && !node.is_drained;
         });
}

// No node counts as absent while `own_node` has no link to another site, since the fault is then its own.
std::vector<bool> list_absent_nodes(const Topology& topology, NodeId own_node,
                                    std::span<const LinkState> links,
                                    std::span<const LinkState> previous_links) {
  std::vector<bool> is_absent(topology.nodes.size());
  bool has_remote_link = false;
  for (NodeId node = 0; node < std::min(links.size(), is_absent.size()); ++node) {
    if (node == own_node || !topology.nodes[node].is_active()) continue;
    const bool has_restarted = node < previous_links.size() && previous_links[node].process_count > 0 &&
                               links[node].process_count > previous_links[node].process_count;
    is_absent[node] = has_restarted || (!links[node].is_connected && links[node].relay == kNoNode);
    has_remote_link |= links[node].is_connected && topology.nodes[node].site != topology.nodes[own_node].site;
  }
  return has_remote_link ? is_absent : std::vector<bool>(is_absent.size());
}

}  // namespace

Duration ControllerHost::get_iteration_interval(const Topology& topology) {
  return has_pending_step(topology) ? kBusyInterval : kIdleInterval;
}

void ControllerHost::record_links(const Topology& topology, NodeId controller_node,
                                  std::span<const LinkState> links, Time now) {
  absences_.record_sample(list_absent_nodes(topology, node_, links, previous_links_), now);
  previous_links_.assign(links.begin(), links.end());
  if (controller_node != node_) {
    controller_.reset();
  } else if (!controller_) {
    controller_.emplace(options_, absences_);
    planning_start_time_ = now + kStartDelay;
  }
}

void ControllerHost::record_report(NodeId sender, LoadReport report, Time now) {
  if (controller_) controller_->record_report(sender, std::move(report), now);
}

std::optional<ControllerStep> ControllerHost::plan_step(const Topology& topology, Time now) {
  if (!controller_ || now < planning_start_time_) return std::nullopt;
  ControllerStep step = controller_->plan_step(topology, now);
  return step.changes.empty() ? std::nullopt : std::optional(std::move(step));
}

bool ControllerHost::begin_topology_read(WritePosition position, Time now) {
  // A read logs an epoch, for which an idle shard may have no disk space.
  if (!controller_ || position == read_position_ || now < next_read_time_) return false;
  next_read_time_ = now + kReadInterval;
  return true;
}

std::optional<ControllerStatus> ControllerHost::get_status(const Topology& topology, Time now) const {
  if (!controller_ || now < planning_start_time_) return std::nullopt;
  return controller_->get_status(topology, now);
}

TopologyUpdate::Change make_step_change(ControllerStep step) {
  return [step = std::move(step)](Topology& latest) {
    if (latest.version != step.topology.version) return absl::AbortedError("the topology has changed");
    latest = step.topology;
    return absl::OkStatus();
  };
}

}  // namespace tideline
