#include "model/shard_split.h"

namespace tideline {
namespace {

absl::Status add_child(Topology& topology, ShardSplit split) {
  if (topology.shards.size() >= kMaxShardCount)
    return absl::FailedPreconditionError(
        fmt::format("the cluster has the maximum of {} shards", kMaxShardCount));
  const Topology::Shard& parent = topology.shards[split.parent];
  Topology::Shard child{.replicas = parent.replicas,
                        .home_site = parent.home_site,
                        .permitted_sites = parent.permitted_sites,
                        .outgoing_nodes = parent.outgoing_nodes,
                        .preferred_sites = parent.preferred_sites};
  topology.original_fingerprint = topology.compute_fingerprint();
  split.child = topology.shards.size();
  topology.shards.push_back(std::move(child));
  topology.splits.add_split(std::move(split));
  return absl::OkStatus();
}

}  // namespace

absl::Status split_shard(Topology& topology, ShardId parent) {
  if (parent >= topology.shards.size()) {
    return absl::InvalidArgumentError(
        fmt::format("shard {} does not exist; expected 0 to {}", parent, topology.shards.size() - 1));
  }
  const PartitionSet owned = topology.splits.compute_partitions(parent);
  if (!owned.only_partition.empty()) {
    return absl::FailedPreconditionError(fmt::format(
        "shard {} has only the partition {:?}, which cannot be split", parent, owned.only_partition));
  }
  if (owned.first_tag == owned.last_tag)
    return absl::FailedPreconditionError(fmt::format("shard {} has only one partition tag left", parent));
  return add_child(
      topology, {.parent = parent, .first_tag = owned.last_tag - (owned.last_tag - owned.first_tag - 1) / 2});
}

absl::Status split_partition(Topology& topology, std::string_view partition) {
  if (partition.empty() || partition.size() > kMaxPartitionBytes) {
    return absl::InvalidArgumentError(
        fmt::format("the partition has {} bytes; expected 1 to {}", partition.size(), kMaxPartitionBytes));
  }
  const ShardId parent = topology.find_shard(partition);
  if (!topology.splits.compute_partitions(parent).only_partition.empty()) return absl::OkStatus();
  return add_child(topology, {.parent = parent, .partition = std::string(partition)});
}

}  // namespace tideline
