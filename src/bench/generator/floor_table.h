// The physical floor of the confirmation latency, for the clients of one site.
#pragma once

#include <atomic>
#include <span>
#include <vector>

#include "config/cluster_config.h"

namespace tideline::bench {

// One thread may call set_leader while others call get_floor.
class FloorTable {
 public:
  // Starts with every leader at its preferred node. `config` must outlive this object.
  FloorTable(const ClusterConfig& config, SiteId client_site);

  // Sets the floor of `shard` to the time for a request to reach `leader`, and for the news of a majority to
  // reach the client by the shortest path through a follower that is not in `failed_nodes`.
  void set_leader(ShardId shard, NodeId leader, std::span<const NodeId> failed_nodes);

  Duration get_floor(std::span<const ShardId> shards) const {
    Duration floor{0};
    for (const ShardId shard : shards)
      floor = std::max(floor, floors_[shard].load(std::memory_order_relaxed));
    return floor;
  }

 private:
  const ClusterConfig& config_;
  Topology topology_;
  SiteId client_site_;
  std::vector<std::atomic<Duration>> floors_;
};

}  // namespace tideline::bench
