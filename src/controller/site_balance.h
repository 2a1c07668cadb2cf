// Measures how unevenly the nodes of each site are loaded, and rates a move by its effect on that.
//
// The imbalance of a site is a weighted sum of the squares of its nodes' loads, each relative to the node's
// fair share, over four dimensions. While the disks have space, the counts of leaders rank before that sum.
// Every move that rate_move favors lowers one of the two, so moves cannot cycle while the loads of the shards
// are steady.
#pragma once

#include <array>
#include <vector>

#include "controller/cluster_load.h"

namespace tideline {

class SiteBalance {
 public:
  // Counts the desired copies of `topology`. Both arguments must outlive this object.
  SiteBalance(const Topology& topology, const ClusterLoad& load);

  // False for a node that balancing neither takes copies from nor gives any to.
  bool has_share(NodeId node) const;

  // Adds the desired copies of `shard` to their nodes' loads, or subtracts them.
  void add_shard(ShardId shard) { scale_shard(shard, 1); }
  void subtract_shard(ShardId shard) { scale_shard(shard, -1); }

  // Returns a positive value if the move of a copy of `shard` to `target`, at the same site, is worth its
  // cost. It is the mean difference between the two nodes, in the dimensions of the copy's load.
  // See ClusterLoad::unbalanced_sites for `is_site_balanced`.
  double rate_move(ShardId shard, int replica_index, NodeId target, bool is_site_balanced) const;
  // Returns a value that is lowest for the node of a site that the copy unbalances least.
  double rate_target(ShardId shard, int replica_index, NodeId target) const;

 private:
  enum Dimension : uint8_t { kLeaders, kCopies, kWork, kBytes, kDimensionCount };
  using Vector = std::array<double, kDimensionCount>;

  Vector measure_copy(ShardId shard, int replica_index) const;
  // Returns 1 if one leader's move evens out the counts of leaders, -1 if it does the opposite, and otherwise
  // 0.
  int rate_leader_counts(ShardId shard, NodeId source, NodeId target) const;
  void scale_shard(ShardId shard, double factor);
  void compute_shares(const std::vector<NodeId>& site_nodes);

  const Topology& topology_;
  const ClusterLoad& load_;
  // Indexed by NodeId.
  std::vector<Vector> loads_;
  std::vector<Vector> fair_shares_;
  std::vector<Vector> weights_;
  std::vector<double> disk_bytes_;
};

}  // namespace tideline
