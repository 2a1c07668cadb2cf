#include "controller/controller.h"

#include <fmt/format.h>

#include <algorithm>

#include "config/units.h"

namespace tideline {
namespace {

// Several report intervals.
constexpr Duration kMaxReportAge = std::chrono::seconds(4);
// A move that makes no progress for this long is cancelled, and its target gets no copy for as long.
constexpr Duration kStallTimeout = std::chrono::minutes(2);

bool contains_node(const std::vector<NodeId>& nodes, NodeId node) {
  return std::ranges::count(nodes, node) > 0;
}

// True if no leader's membership names `node`, and no leader can add it, as it drains since `drain_version`.
bool is_node_unused(const Topology& topology, const ClusterLoad& load, NodeId node, uint64_t drain_version) {
  for (ShardId shard = 0; shard < topology.shards.size(); ++shard) {
    const ReplicaLoad* leader = load.shards[shard].leader_load;
    if (topology.shards[shard].may_hold_copy(node) || leader == nullptr || !leader->is_membership_durable ||
        contains_node(leader->copies, node) || contains_node(leader->voters, node))
      return false;
  }
  return std::ranges::all_of(load.nodes, [&](const NodeLoad& other) {
    return other.report == nullptr || other.report->topology_version >= drain_version;
  });
}

void revert_move(Topology& topology, ShardId shard, NodeId source, NodeId target) {
  // Only an operator's move leaves the list empty. The controller must not resume it as a return.
  if (!topology.shards[shard].preferred_sites.empty())
    return replace_replica(topology, shard, target, source);
  ReplicaNodes replicas = topology.shards[shard].replicas;
  std::ranges::replace(replicas, target, source);
  topology.set_replicas(shard, replicas);
  topology.shards[shard].preferred_sites.clear();
}

void list_delays(const Topology& topology, const MovePlan& plan, const AbsenceTracker& absences,
                 std::vector<std::string>& delays) {
  for (NodeId node = 0; node < topology.nodes.size(); ++node) {
    const std::string& name = topology.nodes[node].name;
    if (const auto count = std::ranges::count(plan.blocked_moves, node, &PlannedMove::source); count > 0) {
      delays.push_back(
          fmt::format("{} copies cannot leave node {}: no available node with enough disk space is at a "
                      "permitted site that "
                      "has no other copy",
                      count, name));
    } else if (absences.get_presence(node) == Presence::kAbsent && plan.topology.count_replicas(node) > 0) {
      const auto delay = std::chrono::ceil<std::chrono::seconds>(absences.get_time_until_failure(node));
      delays.push_back(fmt::format("the copies of node {} will be replaced in {}, unless it returns", name,
                                   format_duration(delay)));
    }
  }
}

std::string find_planning_obstacle(const Topology& topology, const ClusterLoad& load, const MovePlan& plan) {
  if (!plan.blocked_moves.empty()) {
    return fmt::format("no node can take the copy of shard {} that has to leave node {}",
                       plan.blocked_moves[0].shard, topology.nodes[plan.blocked_moves[0].source].name);
  }
  for (NodeId id = 0; id < topology.nodes.size(); ++id) {
    const Topology::Node& node = topology.nodes[id];
    if (node.membership == NodeMembership::kJoining) return fmt::format("node {} has not joined", node.name);
    if (load.nodes[id].presence == Presence::kFailed && load.nodes[id].report != nullptr)
      return fmt::format("node {} has failed repeatedly, and gets no copies for now", node.name);
    if (node.is_active() && !load.nodes[id].is_reporting())
      return fmt::format("node {} has not reported its load", node.name);
  }
  for (const Topology::Node& node : topology.nodes) {
    if (node.is_active() && node.is_draining && !node.is_drained)
      return fmt::format("node {} is not drained yet", node.name);
  }
  return is_cluster_stable(topology, load) ? "" : "a copy is catching up";
}

// Returns `load` as it will be once the nodes' probations and exclusions have ended.
ClusterLoad lift_restrictions(ClusterLoad load) {
  for (NodeLoad& node : load.nodes) {
    if (node.presence == Presence::kOnProbation) node.presence = Presence::kPresent;
    node.has_stalled_move = false;
  }
  return load;
}

}  // namespace

void Controller::record_report(NodeId node, LoadReport report, Time now) {
  reports_[node] = {std::move(report), now};
}

ControllerStep Controller::plan_step(const Topology& topology, Time now) {
  ClusterLoad load = merge_reports(topology, now);
  move_tracker_.record_sample(topology, load, now);
  rate_history_.record_sample(topology, load, now);
  slow_nodes_.record_sample(topology, load, now);
  ControllerStep step{topology};
  for (ShardId shard = 0; shard < topology.shards.size(); ++shard) {
    if (!topology.shards[shard].is_moving() || load.shards[shard].leader == kNoNode) continue;
    finish_move(shard, load, step);
    if (step.topology.shards[shard].is_moving()) cancel_move_if_blocked(shard, load, now, step);
  }
  mark_drained_nodes(load, step);
  // A cancellation may have excluded a node.
  load = merge_reports(topology, now);
  MovePlan plan = plan_next_moves(step.topology, load, options_);
  for (const PlannedMove& move : plan.moves) {
    step.changes.push_back(fmt::format("moving shard {} from {} to {} ({})", move.shard,
                                       topology.nodes[move.source].name, topology.nodes[move.target].name,
                                       get_name(move.reason)));
  }
  update_unbalanced_sites(plan, load);
  step.topology = std::move(plan.topology);
  if (std::optional<std::string> split = split_planner_.plan_split(step.topology, load, now))
    step.changes.push_back(*std::move(split));
  return step;
}

ControllerStatus Controller::get_status(const Topology& topology, Time now) const {
  const ClusterLoad load = merge_reports(topology, now);
  const MovePlan plan = plan_all_moves(topology, lift_restrictions(load), options_);
  ControllerStatus status{.queued_moves = plan.moves,
                          .planning_obstacle = find_planning_obstacle(topology, load, plan)};
  const std::vector<ActiveMove> sampled_moves = move_tracker_.list_moves();
  for (ShardId shard = 0; shard < topology.shards.size(); ++shard) {
    if (const NodeId node = find_node_without_split_space(topology, load, shard); node != kNoNode)
      status.nodes_without_split_space[shard] = node;
    if (!topology.shards[shard].is_moving()) continue;
    const auto sample = std::ranges::find(sampled_moves, shard, &ActiveMove::shard);
    const ActiveMove& move = status.active_moves.emplace_back(
        sample != sampled_moves.end() ? *sample : ActiveMove{shard, 0, load.shards[shard].stored_bytes});
    status.remaining_bytes += move.total_bytes - move.copied_bytes;
  }
  for (const PlannedMove& move : plan.moves) status.remaining_bytes += load.shards[move.shard].stored_bytes;
  if (const size_t move_count = status.active_moves.size() + plan.moves.size(); move_count > 0)
    status.remaining_time = move_tracker_.estimate_time(move_count, status.remaining_bytes);
  list_delays(topology, plan_all_moves(topology, load, options_), absences_, status.delays);
  return status;
}

ClusterLoad Controller::merge_reports(const Topology& topology, Time now) const {
  std::vector<NodeLoad> nodes(topology.nodes.size());
  for (NodeId node = 0; node < nodes.size(); ++node) {
    const auto entry = reports_.find(node);
    const bool has_report = entry != reports_.end() && now - entry->second.time <= kMaxReportAge;
    const auto exclusion = exclusion_ends_.find(node);
    nodes[node] = {absences_.get_presence(node),
                   has_report && topology.nodes[node].is_active() ? &entry->second.report : nullptr,
                   exclusion != exclusion_ends_.end() && now < exclusion->second};
  }
  ClusterLoad load(topology, std::move(nodes));
  rate_history_.apply_rates(load);
  slow_nodes_.apply_states(load, now);
  load.unbalanced_sites = unbalanced_sites_;
  return load;
}

void Controller::update_unbalanced_sites(const MovePlan& plan, const ClusterLoad& load) {
  const Topology& topology = plan.topology;
  const auto list_sites = [&](const std::vector<PlannedMove>& moves) {
    std::set<SiteId> sites;
    for (const PlannedMove& move : moves) {
      if (move.reason != MoveReason::kSlowNode) sites.insert(topology.nodes[move.target].site);
    }
    return sites;
  };
  unbalanced_sites_.merge(list_sites(plan.moves));
  if (unbalanced_sites_.empty() || !is_cluster_stable(topology, load) ||
      std::ranges::any_of(topology.shards, &Topology::Shard::is_moving))
    return;
  // A probation may only delay a move.
  unbalanced_sites_ = list_sites(plan_all_moves(topology, lift_restrictions(load), options_).moves);
}

void Controller::finish_move(ShardId shard, const ClusterLoad& load, ControllerStep& step) const {
  Topology::Shard& placement = step.topology.shards[shard];
  const ReplicaLoad& leader = *load.shards[shard].leader_load;
  if (!leader.is_membership_durable || leader.placement_version < placement.placement_version ||
      !std::ranges::is_permutation(leader.copies, placement.replicas))
    return;
  placement.outgoing_nodes.clear();
  step.changes.push_back(fmt::format("shard {} has its desired copies", shard));
}

void Controller::cancel_move_if_blocked(ShardId shard, const ClusterLoad& load, Time now,
                                        ControllerStep& step) {
  Topology& topology = step.topology;
  const ReplicaLoad& leader = *load.shards[shard].leader_load;
  for (const NodeId target : list_incoming_nodes(topology, load, shard)) {
    const NodeLoad& node = load.nodes[target];
    std::string_view cause;
    if (node.presence >= Presence::kAbsent) {
      cause = "is absent";
    } else if (topology.nodes[target].is_draining) {
      cause = "is draining";
    } else if (node.report != nullptr && node.report->spare_disk_bytes == 0) {
      cause = "is short of disk space";
    } else if (move_tracker_.get_stall_time(shard) >= kStallTimeout) {
      cause = "makes no progress";
      exclusion_ends_[target] = now + kStallTimeout;
    } else {
      continue;
    }
    const auto can_replace_target = [&](NodeId source) {
      return leader.has_established_copy(source) &&
             topology.shards[shard].may_use_site(topology.nodes[source].site) &&
             std::ranges::none_of(topology.shards[shard].replicas, [&](NodeId other) {
               return other != target && topology.nodes[other].site == topology.nodes[source].site;
             });
    };
    // With a repair and another move at once, the source that is present returns first.
    std::vector<NodeId> outgoing_nodes = topology.shards[shard].outgoing_nodes;
    std::ranges::stable_sort(outgoing_nodes, {}, [&](NodeId other) { return load.nodes[other].presence; });
    const auto source = std::ranges::find_if(outgoing_nodes, can_replace_target);
    if (source == outgoing_nodes.end()) continue;
    revert_move(topology, shard, *source, target);
    step.changes.push_back(fmt::format("cancelled the move of shard {} to {}, which {}", shard,
                                       topology.nodes[target].name, cause));
  }
}

void Controller::mark_drained_nodes(const ClusterLoad& load, ControllerStep& step) {
  Topology& topology = step.topology;
  for (NodeId id = 0; id < topology.nodes.size(); ++id) {
    Topology::Node& node = topology.nodes[id];
    if (!node.is_draining || node.is_drained || node.is_removed()) {
      drain_versions_.erase(id);
    } else if (is_node_unused(topology, load, id,
                              drain_versions_.emplace(id, topology.version).first->second)) {
      node.is_drained = true;
      step.changes.push_back(fmt::format("node {} is drained", node.name));
    }
  }
}

}  // namespace tideline
