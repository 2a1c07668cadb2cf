#include "bench/generator/floor_table.h"

#include <algorithm>

namespace tideline::bench {

FloorTable::FloorTable(const ClusterConfig& config, SiteId client_site)
    : config_(config),
      topology_(config.make_topology()),
      client_site_(client_site),
      floors_(config.sites.size() * topology_.shards.size()) {
  for (ShardId shard = 0; shard < topology_.shards.size(); ++shard) {
    set_leader(shard, topology_.shards[shard].replicas[0], {});
  }
}

void FloorTable::set_leader(ShardId shard, NodeId leader, std::span<const NodeId> failed_nodes) {
  for (SiteId site = 0; site < config_.sites.size(); ++site) {
    floors_[get_floor_index(site, shard)].store(compute_floor(site, shard, leader, failed_nodes),
                                                std::memory_order_relaxed);
  }
}

Duration FloorTable::get_snapshot_floor(std::span<const ShardId> shards) const {
  Duration floor{0};
  for (const ShardId shard : shards) {
    Duration nearest = Duration::max();
    for (const NodeId node : topology_.shards[shard].replicas) {
      const SiteId site = topology_.nodes[node].site;
      nearest =
          std::min(nearest, site == client_site_ ? Duration(0) : config_.get_round_trip(client_site_, site));
    }
    floor = std::max(floor, nearest);
  }
  return floor;
}

Duration FloorTable::find_remote_floor(std::span<const ShardId> shards) const {
  Duration floor = Duration::max();
  for (SiteId site = 0; site < config_.sites.size(); ++site) {
    if (site != client_site_)
      floor = std::min(floor, config_.get_round_trip(client_site_, site) + get_site_floor(site, shards));
  }
  return floor;
}

Duration FloorTable::compute_floor(SiteId gateway_site, ShardId shard, NodeId leader,
                                   std::span<const NodeId> failed_nodes) const {
  const SiteId leader_site = topology_.nodes[leader].site;
  const Duration to_leader = config_.get_round_trip(gateway_site, leader_site);
  Duration shortest_path = Duration::max();
  for (const NodeId follower : topology_.shards[shard].replicas) {
    if (follower == leader || std::ranges::count(failed_nodes, follower) > 0) continue;
    const SiteId site = topology_.nodes[follower].site;
    const Duration round_trips =
        to_leader + config_.get_round_trip(leader_site, site) + config_.get_round_trip(site, gateway_site);
    shortest_path = std::min(shortest_path, round_trips / 2);
  }
  // The wait for a failed follower counts as excess.
  if (shortest_path == Duration::max()) return compute_floor(gateway_site, shard, leader, {});
  return std::max(to_leader, shortest_path);
}

}  // namespace tideline::bench
