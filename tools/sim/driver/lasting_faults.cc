#include "sim/driver/lasting_faults.h"

#include <map>
#include <set>

namespace tideline::sim {
namespace {

using namespace std::chrono_literals;

constexpr Duration kAdaptationDuration = 5s;
constexpr Duration kProgressTimeout = 30s;
// Longer than a leader without acknowledgements stays.
constexpr Duration kStableDuration = 4s;

// Pairs of a sender and a receiver.
using Cuts = std::set<std::pair<NodeId, NodeId>>;

Cuts add_link_faults(SimulatedCluster& cluster) {
  Environment& environment = cluster.get_environment();
  Random& random = environment.random;
  const double cut_probability = random.draw_element({0.0, 0.15, 0.3, 0.3});
  const double degradation_probability = random.draw_element({0.0, 0.3, 1.0});
  Cuts cuts;
  for (NodeId sender = 0; sender < cluster.get_nodes().size(); ++sender) {
    for (NodeId receiver = 0; receiver < cluster.get_nodes().size(); ++receiver) {
      if (sender == receiver) continue;
      LinkFault fault{.senders = {sender}, .receivers = {receiver}};
      if (random.draw_bool(cut_probability)) {
        fault.loss_rate = 1;
        cuts.emplace(sender, receiver);
      } else if (random.draw_bool(degradation_probability)) {
        fault.retransmission_rate = random.draw_element({0.0, 0.002, 0.02});
        fault.bytes_per_second = random.draw_element({0, 200'000});
        fault.delay = random.draw_element<Duration>({0ms, 0ms, 100ms});
      } else {
        continue;
      }
      environment.print_trace("lasting link fault: {} -> {} loss={} retransmission={} delay={}us rate={}B/s",
                              sender, receiver, fault.loss_rate, fault.retransmission_rate,
                              fault.delay.count(), fault.bytes_per_second);
      cluster.get_network().add_fault(std::move(fault));
    }
  }
  return cuts;
}

void pause_nodes(SimulatedCluster& cluster) {
  Environment& environment = cluster.get_environment();
  Random& random = environment.random;
  const double probability = random.draw_element({0.3, 1.0});
  for (SimulatedNode& node : cluster.get_nodes()) {
    if (!random.draw_bool(probability)) continue;
    environment.print_trace("node {} pauses", node.get_id());
    node.set_paused(true);
  }
  cluster.run_for(random.draw_duration(4s, 20s));
  environment.print_trace("all nodes resume");
  for (SimulatedNode& node : cluster.get_nodes()) {
    node.set_paused(false);
    cluster.run_for(random.draw_duration(20ms));
  }
}

bool are_connected(const Cuts& cuts, NodeId first, NodeId second) {
  return first != second && !cuts.contains({first, second}) && !cuts.contains({second, first});
}

// During a move, the two copies must be a quorum of both the old and the new voters. A split waits for every
// shard with which its parent has an open transaction, so a cut can keep a child from being created.
bool must_progress(const SimulatedCluster& cluster, const Cuts& cuts, ShardId shard) {
  if (cuts.empty()) return true;
  if (!cluster.get_monitor().is_created(shard)) return false;
  const std::vector<NodeId> copies = cluster.get_monitor().list_stable_copies(shard);
  return std::ranges::any_of(copies, [&](NodeId first) {
    return std::ranges::any_of(copies, [&](NodeId second) { return are_connected(cuts, first, second); });
  });
}

// True if `earlier` is a status of `leader`, which still leads in that term and has applied those epochs, and
// a follower has them.
bool has_replicated(const SimulatedCluster& cluster, NodeId leader, const ReplicaStatus& earlier) {
  const std::optional<ReplicaStatus> current = cluster.get_node(leader).get_replica_status(earlier.shard);
  if (!current || current->role != Role::kLeader || current->term != earlier.term ||
      current->applied_index < earlier.last_index)
    return false;
  return std::ranges::any_of(cluster.get_nodes(), [&](const SimulatedNode& node) {
    const std::optional<ReplicaStatus> status = node.get_replica_status(earlier.shard);
    return node.get_id() != leader && status && status->term == earlier.term &&
           status->last_index >= earlier.last_index;
  });
}

void check_progress(SimulatedCluster& cluster, const Cuts& cuts) {
  // How long each shard that has not passed has been required to progress.
  std::map<ShardId, Duration> wait_durations;
  for (ShardId shard = 0; shard < cluster.get_topology().shards.size(); ++shard) wait_durations[shard] = 0s;
  for (bool has_pending_shard = true; has_pending_shard;) {
    has_pending_shard = false;
    std::map<ShardId, std::pair<NodeId, ReplicaStatus>> leaders;
    for (auto& [shard, wait_duration] : wait_durations) {
      // A move must not stop a shard, even if its new copies have no link.
      if (wait_duration == 0s && !must_progress(cluster, cuts, shard)) continue;
      if (wait_duration >= kProgressTimeout) {
        throw Violation(fmt::format(
            "shard {} has two connected copies, but has not replicated under one leader for {} s\n{}", shard,
            convert_to_seconds(wait_duration), cluster.describe_replicas()));
      }
      has_pending_shard = true;
      wait_duration += kStableDuration;
      if (const NodeId leader = cluster.find_leader(shard); leader != kNoNode)
        leaders[shard] = {leader, cluster.get_node(leader).get_replica_status(shard).value()};
    }
    if (has_pending_shard) cluster.run_for(kStableDuration);
    for (const auto& [shard, leader] : leaders) {
      if (has_replicated(cluster, leader.first, leader.second)) wait_durations.erase(shard);
    }
  }
}

}  // namespace

void run_with_lasting_faults(SimulatedCluster& cluster, const Task& stop_topology_changes) {
  Random& random = cluster.get_environment().random;
  cluster.run_for(random.draw_duration(2500ms, 3s));
  const Cuts cuts = add_link_faults(cluster);
  cluster.run_for(random.draw_duration(1s));
  if (random.draw_bool(0.4)) pause_nodes(cluster);
  cluster.run_for(kAdaptationDuration);
  stop_topology_changes();
  check_progress(cluster, cuts);
  cluster.heal_faults();
}

}  // namespace tideline::sim
