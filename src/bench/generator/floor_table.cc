#include "bench/generator/floor_table.h"

#include <algorithm>

namespace tideline::bench {

FloorTable::FloorTable(const ClusterConfig& config, SiteId client_site)
    : config_(config),
      topology_(config.make_topology()),
      client_site_(client_site),
      floors_(topology_.shards.size()) {
  for (ShardId shard = 0; shard < floors_.size(); ++shard) {
    set_leader(shard, topology_.shards[shard].replicas[0], {});
  }
}

void FloorTable::set_leader(ShardId shard, NodeId leader, std::span<const NodeId> failed_nodes) {
  const SiteId leader_site = topology_.nodes[leader].site;
  const Duration to_leader = config_.get_round_trip(client_site_, leader_site);
  Duration shortest_path = Duration::max();
  for (const NodeId follower : topology_.shards[shard].replicas) {
    if (follower == leader || std::ranges::count(failed_nodes, follower) > 0) continue;
    const SiteId site = topology_.nodes[follower].site;
    const Duration round_trips =
        to_leader + config_.get_round_trip(leader_site, site) + config_.get_round_trip(site, client_site_);
    shortest_path = std::min(shortest_path, round_trips / 2);
  }
  floors_[shard].store(std::max(to_leader, shortest_path), std::memory_order_relaxed);
}

}  // namespace tideline::bench
