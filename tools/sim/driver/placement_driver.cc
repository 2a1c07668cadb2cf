#include "sim/driver/placement_driver.h"

#include <algorithm>

namespace tideline::sim {

using namespace std::chrono_literals;

PlacementDriver::PlacementDriver(SimulatedCluster& cluster)
    : cluster_(cluster),
      scheduler_(cluster.get_environment().scheduler),
      random_(cluster.get_environment().random),
      tasks_(scheduler_.create_group()),
      max_interval_(random_.draw_element<Duration>({200ms, 700ms, 2s})) {
  scheduler_.schedule_task(tasks_, random_.draw_duration(2s), [this] { run_step(); });
}

void PlacementDriver::run_step() {
  Topology topology = cluster_.get_confirmed_topology();
  finish_changes(topology);
  if (random_.draw_bool(0.2)) add_node(topology);
  random_.draw_bool(0.15) ? drain_node(topology) : move_copy(topology);
  cluster_.publish_topology(std::move(topology));
  scheduler_.schedule_task(tasks_, random_.draw_duration(max_interval_), [this] { run_step(); });
}

bool PlacementDriver::replace_copy(Topology& topology, ShardId shard, size_t index) {
  ReplicaNodes replicas = topology.shards[shard].replicas;
  std::vector<NodeId> candidates;
  for (NodeId node = 0; node < topology.nodes.size(); ++node) {
    const auto excludes_node = [&](NodeId copy) {
      return copy == node ||
             (copy != replicas[index] && topology.nodes[copy].site == topology.nodes[node].site);
    };
    if (topology.nodes[node].may_be_arbiter() && std::ranges::none_of(replicas, excludes_node))
      candidates.push_back(node);
  }
  if (candidates.empty()) return false;
  replicas[index] = random_.draw_element(candidates);
  topology.set_replicas(shard, replicas);
  return true;
}

void PlacementDriver::move_copy(Topology& topology) {
  // Successive moves of one shard leave the most outdated disks behind.
  const auto shard =
      static_cast<ShardId>(random_.draw_bool(0.5) ? 0 : random_.draw_index(topology.shards.size()));
  const size_t index = random_.draw_index(kReplicaCount);
  if (random_.draw_bool(0.9) && replace_copy(topology, shard, index)) return;
  ReplicaNodes replicas = topology.shards[shard].replicas;
  std::swap(replicas[0], replicas[index]);
  topology.set_replicas(shard, replicas);
}

void PlacementDriver::add_node(Topology& topology) const {
  const std::vector<Topology::Node>& all_nodes = cluster_.get_topology().nodes;
  if (topology.nodes.size() < all_nodes.size()) topology.nodes.push_back(all_nodes[topology.nodes.size()]);
}

void PlacementDriver::drain_node(Topology& topology) {
  const auto node = static_cast<NodeId>(random_.draw_index(topology.nodes.size()));
  Topology next = topology;
  next.nodes[node].is_draining = true;
  for (ShardId shard = 0; shard < next.shards.size(); ++shard) {
    const int index = next.find_replica_index(shard, node);
    if (index >= 0 && !replace_copy(next, shard, index)) return;
  }
  topology = std::move(next);
}

std::optional<PlacementStatus> PlacementDriver::find_placement(ShardId shard) const {
  const NodeId leader = cluster_.find_leader(shard);
  if (leader == kNoNode) return std::nullopt;
  return cluster_.get_node(leader).get_replica_status(shard).value().placement;
}

void PlacementDriver::finish_changes(Topology& topology) {
  std::vector<bool> is_named(topology.nodes.size());
  bool are_all_settled = true;
  for (ShardId shard = 0; shard < topology.shards.size(); ++shard) {
    const std::optional<PlacementStatus> placement = find_placement(shard);
    if (!placement || !placement->is_settled ||
        placement->version < topology.shards[shard].placement_version) {
      are_all_settled = false;
      continue;
    }
    topology.shards[shard].outgoing_nodes.clear();
    for (const NodeId node : placement->copies) is_named[node] = true;
    for (const NodeId node : placement->voters) is_named[node] = true;
  }
  for (NodeId node = 0; are_all_settled && node < topology.nodes.size(); ++node) {
    if (topology.nodes[node].is_draining && !is_named[node])
      topology.nodes[node].membership = NodeMembership::kRemoved;
  }
}

}  // namespace tideline::sim
