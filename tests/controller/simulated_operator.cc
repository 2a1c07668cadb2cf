#include "controller/simulated_operator.h"

#include "admin/move_status.h"
#include "model/placement_change.h"
#include "model/shard_split.h"
#include "model/topology_change.h"

namespace tideline::sim {
namespace {

using namespace std::chrono_literals;

constexpr Duration kIterationInterval = 50ms;
constexpr Duration kCommandTimeout = 5s;
constexpr size_t kMaxPendingCommandCount = 4;
// Every shard makes the simulation slower.
constexpr size_t kMaxSplitCount = 3;

// Permits all sites but `omitted_site` for the shards of `home_site`.
TopologyUpdate::Change make_permission_change(const Topology& known, SiteId home_site,
                                              std::optional<SiteId> omitted_site) {
  std::vector<std::string> names;
  for (SiteId site = 0; site < known.sites.size(); ++site) {
    if (site != omitted_site) names.push_back(known.sites[site].name);
  }
  return [names, home = known.sites[home_site].name](Topology& topology) {
    return permit_sites(topology, {{home, names}});
  };
}

}  // namespace

SimulatedOperator::SimulatedOperator(SimulatedCluster& cluster)
    : cluster_(cluster),
      environment_(cluster.get_environment()),
      tasks_(environment_.scheduler.create_group()),
      split_probability_(environment_.random.draw_element({0.1, 0.1, 0.4})) {
  environment_.scheduler.schedule_task(tasks_, 1s, [this] { run_iteration(); });
}

std::string SimulatedOperator::find_unfinished_work() const {
  if (pending_command_count_ > 0 || updates_.has_pending_write()) return "a change has not ended";
  const Topology& topology = cluster_.get_confirmed_topology();
  if (topology.version < updates_.get_stored_version())
    return fmt::format("no node has the stored topology version {}", updates_.get_stored_version());
  for (ShardId shard = 0; shard < topology.shards.size(); ++shard) {
    if (topology.shards[shard].is_moving()) return fmt::format("shard {} is moving", shard);
    if (cluster_.find_leader(shard) == kNoNode) return fmt::format("shard {} has no leader", shard);
  }
  for (const SimulatedNode& node : cluster_.get_nodes()) {
    if (node.is_member() && node.has_workers() && node.get_process()->get_topology() != topology)
      return fmt::format("node {} has an old topology", node.get_id());
  }
  const std::optional<ControllerStatus> status = controllers_.get_status();
  if (!status) return "no controller runs";
  if (!status->queued_moves.empty())
    return fmt::format("a move of shard {} is queued", status->queued_moves[0].shard);
  return {};
}

void SimulatedOperator::run_iteration() {
  if (is_issuing_commands_ && pending_command_count_ < kMaxPendingCommandCount &&
      environment_.random.draw_bool(0.15)) {
    if (!last_command_ || environment_.random.draw_bool(0.9)) last_command_ = draw_command();
    issue_command(last_command_);
  }
  controllers_.run_iterations();
  updates_.advance_updates();
  environment_.scheduler.schedule_task(tasks_, kIterationInterval, [this] { run_iteration(); });
}

void SimulatedOperator::issue_command(TopologyUpdate::Change command) {
  if (!command) return;
  Random& random = environment_.random;
  ++pending_command_count_;
  updates_.start_update(
      {.gateway = static_cast<NodeId>(random.draw_index(cluster_.get_confirmed_topology().nodes.size())),
       .change = std::move(command),
       .timeout = kCommandTimeout,
       .abandons_write = random.draw_bool(0.2),
       .on_result = [this](const absl::Status& status) {
         --pending_command_count_;
         if (status.ok() && is_issuing_commands_ && environment_.random.draw_bool(0.5))
           forbid_outgoing_site();
       }});
}

void SimulatedOperator::forbid_outgoing_site() {
  const Topology& known = cluster_.get_confirmed_topology();
  for (const Topology::Shard& shard : known.shards) {
    if (!shard.is_moving()) continue;
    const SiteId site = known.nodes[shard.outgoing_nodes.front()].site;
    if (std::ranges::none_of(shard.replicas, [&](NodeId node) { return known.nodes[node].site == site; }))
      return issue_command(make_permission_change(known, shard.home_site, site));
  }
}

bool SimulatedOperator::can_split_shard(ShardId parent) const {
  const Topology& topology = cluster_.get_confirmed_topology();
  ClusterStatus status;
  status.moves.set_has_controller(controllers_.get_status().has_value());
  for (ShardId shard = 0; shard < topology.shards.size(); ++shard) {
    const NodeId leader = cluster_.find_leader(shard);
    status.shards.push_back({.shard = shard, .leader = leader == kNoNode ? "" : topology.nodes[leader].name});
  }
  return topology.splits.get_count() < kMaxSplitCount && find_split_obstacle(status, parent).empty();
}

TopologyUpdate::Change SimulatedOperator::draw_command() {
  Random& random = environment_.random;
  const Topology& known = cluster_.get_confirmed_topology();
  const auto shard = static_cast<ShardId>(random.draw_index(known.shards.size()));
  if (random.draw_bool(split_probability_)) {
    if (!can_split_shard(shard)) return {};
    return [shard, count = known.shards.size()](Topology& topology) {
      // Before kVersion6, a command of 0.3.0 splits without the mark.
      if (topology.cluster_version >= kVersion6) return split_shard_once(topology, shard, count);
      return find_half(topology, shard, count) ? absl::OkStatus() : split_shard(topology, shard);
    };
  }
  const std::string node = random.draw_element(known.nodes).name;
  const size_t choice = random.draw_index(10);
  if (choice == 0) {
    return [node](Topology& topology) {
      absl::Status status = prepare_removal(topology, node);
      if (status.ok() && is_removable(topology.nodes[topology.find_node(node)]))
        status = advance_removal(topology, node, NodeMembership::kRemoved);
      return status;
    };
  }
  if (choice == 1) return [node](Topology& topology) { return drain_node(topology, node); };
  if (choice == 2) return [node](Topology& topology) { return cancel_drain(topology, node); };
  if (choice == 3) {
    const bool omits_site = known.sites.size() > kReplicaCount && random.draw_bool(0.7);
    return make_permission_change(
        known, known.shards[shard].home_site,
        omits_site ? std::optional<SiteId>(random.draw_index(known.sites.size())) : std::nullopt);
  }
  if (const size_t id = known.nodes.size(); choice == 4 && id < cluster_.get_topology().nodes.size()) {
    return [id, entry = cluster_.get_topology().nodes[id]](Topology& topology) {
      if (topology.nodes.size() == id) topology.nodes.push_back(entry);
      return absl::OkStatus();
    };
  }
  const ReplicaMove move{shard, known.nodes[random.draw_element(known.shards[shard].replicas)].name,
                         random.draw_bool(0.3) ? node : random.draw_element(known.sites).name,
                         random.draw_bool(0.2)};
  return [move](Topology& topology) { return move_replica(topology, move); };
}

}  // namespace tideline::sim
