#include "controller/model_cluster.h"

#include <gtest/gtest.h>

#include "config/cluster_config.h"
#include "model/topology_change.h"

namespace tideline {
namespace {

constexpr uint64_t kDefaultDiskBytes = uint64_t{1} << 40;

}  // namespace

ModelCluster::ModelCluster(int shard_count, const ControllerOptions& options, size_t site_count)
    : options_(options), absences_(options.repair_delay) {
  ClusterConfig config{.sites = make_default_sites(), .shard_count = shard_count, .permitted_sites = {"*"}};
  config.sites.resize(site_count);
  for (SiteId site = 0; site < site_count; ++site) {
    config.nodes.push_back({config.sites[site].name + "-1", site});
    if (site_count == kReplicaCount)
      config.sites[site].followers = {SiteId((site + 1) % 3), SiteId((site + 2) % 3)};
  }
  topology = config.make_topology();
  topology.version = 1;
  restart_controller();
}

NodeId ModelCluster::add_node(const std::string& site) {
  const SiteId id = topology.find_site(site).value();
  const auto number = std::ranges::count(topology.nodes, id, &Topology::Node::site) + 1;
  topology.nodes.push_back({site + "-" + std::to_string(number), id});
  return topology.nodes.size() - 1;
}

void ModelCluster::run_for(Duration duration) {
  // The test may have changed the topology.
  topology.version = topology.get_next_version();
  for (const Time end = now_ + duration; now_ < end && !testing::Test::HasFailure();) {
    now_ += std::chrono::seconds(1);
    shards_.resize(topology.shards.size());
    for (ShardId shard = 0; shard < shards_.size(); ++shard) converge_shard(shard);
    std::vector<bool> is_absent;
    for (NodeId node = 0; node < topology.nodes.size(); ++node) {
      is_absent.push_back(absent_nodes.contains(node));
      if (!is_absent.back()) controller_->record_report(node, make_report(node), now_);
    }
    absences_.record_sample(is_absent, now_);
    ControllerStep step = controller_->plan_step(topology, now_);
    EXPECT_EQ(step.changes.empty(), step.topology == topology);
    if (step.changes.empty()) continue;
    EXPECT_EQ(check_residency(topology, step.topology), absl::OkStatus());
    step.topology.version = topology.get_next_version();
    topology = std::move(step.topology);
    changes.insert(changes.end(), step.changes.begin(), step.changes.end());
    check_placement();
  }
}

size_t ModelCluster::count_leaders(NodeId node) const {
  return std::ranges::count(topology.shards, node,
                            [](const Topology::Shard& shard) { return shard.replicas[0]; });
}

size_t ModelCluster::count_moving_shards() const {
  return std::ranges::count_if(topology.shards, &Topology::Shard::is_moving);
}

size_t ModelCluster::count_changes(std::string_view text) const {
  return std::ranges::count_if(
      changes, [&](const std::string& change) { return change.find(text) != std::string::npos; });
}

NodeId ModelCluster::find_leader(ShardId shard) const {
  std::vector<NodeId> nodes(shards_[shard].copies.begin(), shards_[shard].copies.begin() + kReplicaCount);
  std::erase_if(nodes, [&](NodeId node) { return absent_nodes.contains(node); });
  return nodes.size() + arbiters.count(shard) >= 2 ? nodes.front() : kNoNode;
}

void ModelCluster::converge_shard(ShardId id) {
  ModelShard& shard = shards_[id];
  const Topology::Shard& desired = topology.shards[id];
  if (shard.copies.empty())
    shard.copies.assign(desired.get_initial_replicas().begin(), desired.get_initial_replicas().end());
  if (find_leader(id) == kNoNode) return;
  if (std::exchange(shard.placement_version, desired.placement_version) != desired.placement_version)
    shard.move_seconds = 0;
  shard.copies.resize(kReplicaCount);
  const auto* incoming = std::ranges::find_if(
      desired.replicas, [&](NodeId node) { return std::ranges::count(shard.copies, node) == 0; });
  if (incoming != desired.replicas.end()) {
    if (!absent_nodes.contains(*incoming) && !stalled_nodes.contains(*incoming)) ++shard.move_seconds;
    if (shard.move_seconds < kMoveSeconds || blocked_nodes.contains(*incoming))
      return shard.copies.push_back(*incoming);
  }
  shard.copies.assign(desired.replicas.begin(), desired.replicas.end());
}

LoadReport ModelCluster::make_report(NodeId node) {
  LoadReport report{.topology_version = topology.version,
                    .spare_disk_bytes = disk_bytes.contains(node) ? disk_bytes[node] : kDefaultDiskBytes,
                    .is_overloaded = overloaded_nodes.contains(node),
                    .dominated_shards = dominated_shards,
                    .wake_delay_us = wake_delays_us.contains(node) ? wake_delays_us[node] : 200,
                    .split_age_seconds = split_age_.measure_age_seconds(topology, now_)};
  static const std::vector<SiteConfig> sites = make_default_sites();
  for (const Duration round_trip : sites[topology.nodes[node].site].round_trips)
    report.round_trips_ms.push_back(round_trip / std::chrono::milliseconds(1));
  for (ShardId id = 0; id < shards_.size(); ++id) {
    const ModelShard& shard = shards_[id];
    std::vector<NodeId> voters(shard.copies.begin(), shard.copies.begin() + kReplicaCount);
    const auto applied_index = static_cast<EpochIndex>(now_.time_since_epoch() / std::chrono::seconds(1));
    const bool has_blocked_learner =
        shard.move_seconds >= kMoveSeconds && shard.copies.size() > kReplicaCount;
    if (has_blocked_learner && node == shard.copies.back())
      report.replicas.push_back({.shard = id, .term = 1, .applied_index = applied_index - 1});
    if (std::ranges::count(voters, node) == 0) continue;
    if (arbiters.contains(id)) voters.back() = arbiters[id];
    const uint64_t sent_bytes = shard.copies.size() > kReplicaCount && !has_blocked_learner
                                    ? stored_bytes[id] * shard.move_seconds / kMoveSeconds
                                    : 0;
    report.replicas.push_back({.shard = id,
                               .term = 1,
                               .is_leader = find_leader(id) == node,
                               .is_complete = !catching_up_nodes.contains(node),
                               .log_rate = log_rates[id],
                               .stored_bytes = stored_bytes[id],
                               .applied_index = applied_index,
                               .is_membership_durable = true,
                               .placement_version = shard.placement_version,
                               .copies = shard.copies,
                               .voters = voters,
                               .sent_bytes = sent_bytes});
    report.spare_disk_bytes -= std::min(report.spare_disk_bytes, stored_bytes[id]);
  }
  return report;
}

void ModelCluster::check_placement() {
  EXPECT_TRUE(decode_topology(encode(topology)) == topology);
  std::map<NodeId, int> incoming_counts;
  for (ShardId id = 0; id < shards_.size(); ++id) {
    const Topology::Shard& shard = topology.shards[id];
    std::set<SiteId> sites;
    for (const NodeId node : shard.replicas) {
      sites.insert(topology.nodes[node].site);
      if (std::count(shards_[id].copies.begin(), shards_[id].copies.begin() + kReplicaCount, node) == 0)
        max_incoming_count = std::max(max_incoming_count, ++incoming_counts[node]);
    }
    EXPECT_EQ(sites.size(), kReplicaCount) << "shard " << id;
    for (const NodeId node : shards_[id].copies) EXPECT_TRUE(shard.may_hold_copy(node)) << "shard " << id;
  }
}

}  // namespace tideline
