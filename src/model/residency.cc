#include "model/residency.h"

#include "model/refusal.h"

namespace tideline {
namespace {

bool is_forbidden(const Topology& topology, ShardId shard, NodeId node) {
  return !topology.shards[shard].may_use_site(topology.nodes[node].site);
}

std::string describe_violation(const Topology& topology, ShardId shard, NodeId node) {
  return fmt::format(
      "shard {} has a replica at site {}, which permitted_sites omits for the shards of site {}", shard,
      topology.sites[topology.nodes[node].site].name, topology.sites[topology.shards[shard].home_site].name);
}

// True if `previous` already has this forbidden copy of `shard`, or of the shard that it was split from.
bool is_earlier_violation(const Topology& previous, const Topology& next, ShardId shard, NodeId node) {
  const bool is_desired = next.find_replica_index(shard, node) >= 0;
  while (shard >= previous.shards.size()) {
    const ShardSplit* split = next.splits.find_split(shard);
    if (split == nullptr) return false;
    shard = split->parent;
  }
  const bool had_copy =
      is_desired ? previous.find_replica_index(shard, node) >= 0 : previous.shards[shard].may_hold_copy(node);
  return had_copy && is_forbidden(previous, shard, node);
}

}  // namespace

absl::Status check_residency(const Topology& previous, const Topology& next) {
  for (ShardId shard = 0; shard < next.shards.size(); ++shard) {
    for (const NodeId node : next.shards[shard].list_holders()) {
      if (!is_forbidden(next, shard, node) || is_earlier_violation(previous, next, shard, node)) continue;
      return make_refusal("{}; {}", describe_violation(next, shard, node),
                          next.find_replica_index(shard, node) >= 0
                              ? "move it with `tideline move-replica` first"
                              : "wait until its move has ended, with `tideline status --wait 1h --settled`");
    }
  }
  return absl::OkStatus();
}

std::vector<std::string> list_residency_violations(const Topology& topology) {
  std::vector<std::string> violations;
  for (ShardId shard = 0; shard < topology.shards.size(); ++shard) {
    for (const NodeId node : topology.shards[shard].list_holders()) {
      if (is_forbidden(topology, shard, node))
        violations.push_back(describe_violation(topology, shard, node));
    }
  }
  return violations;
}

}  // namespace tideline
