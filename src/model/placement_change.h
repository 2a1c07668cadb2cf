// The changes of the desired copies that an operator can make. Like those in topology_change.h, each is
// idempotent, and a refusal names its cause.
#pragma once

#include <absl/status/status.h>

#include <string>
#include <string_view>

#include "model/topology.h"

namespace tideline {

struct ReplicaMove {
  uint32_t shard = 0;
  // A node, or the site of one of the shard's copies.
  std::string source;
  // A node, or a site, which stands for its node with the fewest copies.
  std::string target;
  // Makes the target the preferred leader. Only then may it be the source.
  bool makes_preferred_leader = false;
};

// Also makes the resulting sites the preferred ones, and pins the shard if the target names a node.
absl::Status move_replica(Topology& topology, const ReplicaMove& move);
absl::Status unpin_shard(Topology& topology, uint32_t shard);

// Refuses a drain after which a shard could not have copies at three sites.
absl::Status drain_node(Topology& topology, std::string_view name);
absl::Status cancel_drain(Topology& topology, std::string_view name);

// True if the controller may give `node` a copy of `shard`, whatever the sites of the other copies.
bool may_receive_copy(const Topology& topology, ShardId shard, NodeId node);
// Returns the site of each of the shard's copies as `init` or an operator chose it, the leader's first.
std::vector<SiteId> list_preferred_sites(const Topology& topology, ShardId shard);

// Returns the names of their nodes, separated by commas.
std::string format_desired_copies(const Topology& topology, ShardId shard);

}  // namespace tideline
