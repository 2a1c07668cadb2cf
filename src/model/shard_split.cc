#include "model/shard_split.h"

#include "model/refusal.h"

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
                        .preferred_sites = parent.preferred_sites,
                        .is_pinned = parent.is_pinned};
  topology.original_fingerprint = topology.compute_fingerprint();
  split.child = topology.shards.size();
  topology.shards.push_back(std::move(child));
  topology.splits.add_split(std::move(split));
  return absl::OkStatus();
}

}  // namespace

absl::Status split_shard(Topology& topology, ShardId parent) {
  if (absl::Status status = check_shard_exists(topology, parent); !status.ok()) return status;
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

absl::Status split_shard_once(Topology& topology, uint32_t parent, size_t shard_count) {
  if (absl::Status status = check_shard_exists(topology, parent); !status.ok()) return status;
  const auto shard = static_cast<ShardId>(parent);
  if (find_half(topology, shard, shard_count)) return absl::OkStatus();
  if (topology.cluster_version < kVersion6) {
    return absl::FailedPreconditionError(
        "run `tideline finalize-upgrade` first: until then the cluster cannot recognize a repeated command, "
        "which "
        "would halve the shard again");
  }
  absl::Status status = split_shard(topology, shard);
  if (status.ok()) topology.shards.back().is_split_unreported = true;
  return status;
}

absl::Status acknowledge_splits(Topology& topology, std::span<const uint32_t> children) {
  for (const uint32_t child : children) {
    if (absl::Status status = check_shard_exists(topology, child); !status.ok()) return status;
    topology.shards[child].is_split_unreported = false;
  }
  return absl::OkStatus();
}

std::optional<ShardId> find_half(const Topology& topology, ShardId parent, size_t shard_count) {
  for (const ShardSplit& split : topology.splits.list_splits()) {
    if (split.parent != parent || !split.partition.empty()) continue;
    if (split.child >= shard_count || topology.shards[split.child].is_split_unreported) return split.child;
  }
  return std::nullopt;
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
