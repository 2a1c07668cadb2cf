// The physical floor of the confirmation latency, for the clients of one site.
#pragma once

#include <atomic>
#include <span>
#include <vector>

#include "config/cluster_config.h"

namespace tideline::bench {

// One thread may call the setters while others call get_floor.
class FloorTable {
 public:
  // Starts with every leader at its preferred node. `config` must outlive this object.
  FloorTable(const ClusterConfig& config, SiteId client_site);

  // Sets the floor of `shard` to the time for a request to reach `leader`, and for the news of a majority to
  // reach the client by the shortest path through a follower that is not in `failed_nodes`.
  void set_leader(ShardId shard, NodeId leader, std::span<const NodeId> failed_nodes);

  // Without a gateway at the client's site, the floor is the lowest over the other sites of the round trip to
  // that site plus the floor from there.
  void set_local_gateway(bool is_live) { has_local_gateway_.store(is_live, std::memory_order_relaxed); }

  Duration get_floor(std::span<const ShardId> shards) const {
    return has_local_gateway_.load(std::memory_order_relaxed) ? get_site_floor(client_site_, shards)
                                                              : find_remote_floor(shards);
  }

  // Returns the longest round trip to the nearest copy of any of `shards`. It is 0 if the client's site has a
  // copy of each.
  Duration get_snapshot_floor(std::span<const ShardId> shards) const;

 private:
  Duration get_site_floor(SiteId site, std::span<const ShardId> shards) const {
    Duration floor{0};
    for (const ShardId shard : shards)
      floor = std::max(floor, floors_[get_floor_index(site, shard)].load(std::memory_order_relaxed));
    return floor;
  }
  size_t get_floor_index(SiteId site, ShardId shard) const { return site * topology_.shards.size() + shard; }
  Duration find_remote_floor(std::span<const ShardId> shards) const;
  Duration compute_floor(SiteId gateway_site, ShardId shard, NodeId leader,
                         std::span<const NodeId> failed_nodes) const;

  const ClusterConfig& config_;
  Topology topology_;
  SiteId client_site_;
  // The floor of each shard from each site.
  std::vector<std::atomic<Duration>> floors_;
  std::atomic<bool> has_local_gateway_ = true;
};

}  // namespace tideline::bench
