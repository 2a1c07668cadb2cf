#include "admin/replica_comparer.h"

#include <algorithm>
#include <utility>

namespace tideline {
namespace {

bool is_computing_digest(const ShardReport& shard) {
  return std::ranges::any_of(
      shard.replicas, [](const ReplicaReport& replica) { return replica.status.is_computing_digest(); });
}

// The further digests that each node may start. A digest keeps the tables that compactions replace, also
// while it waits for a thread, and goes on after the command has ended.
class DigestSlots {
 public:
  explicit DigestSlots(const ClusterStatus& status) {
    for (const NodeReport& node : status.nodes) {
      if (!node.status) continue;
      const uint64_t count = kMaxDigestBytesPerNode * node.status->replicas_size() /
                             std::max<uint64_t>(node.status->disk_used_bytes(), 1);
      free_counts_[node.name] = std::max(static_cast<int64_t>(count), kMinDigestsPerNode);
    }
  }

  bool has_slots(const ShardReport& shard) const {
    return std::ranges::all_of(
        shard.replicas, [&](const ReplicaReport& replica) { return free_counts_.at(replica.node_name) > 0; });
  }
  void take_slots(const ShardReport& shard) {
    for (const ReplicaReport& replica : shard.replicas) --free_counts_.at(replica.node_name);
  }

 private:
  // As many as a node computes at once, or more if its replicas are small.
  static constexpr int64_t kMinDigestsPerNode = 2;
  static constexpr uint64_t kMaxDigestBytesPerNode = uint64_t{256} << 20;

  // By node name.
  std::map<std::string, int64_t> free_counts_;
};

}  // namespace

bool ReplicaComparison::are_equal() const {
  return std::ranges::all_of(digests,
                             [&](const auto& entry) { return entry.second == digests.begin()->second; });
}

std::optional<ReplicaComparison> ReplicaComparer::PendingComparison::find_new_digests(
    const ShardReport& shard) {
  if (shard.replicas.size() != kReplicaCount) return std::nullopt;
  if (!previous_index) {
    for (const auto& [node_name, replica] : shard.replicas)
      previous_index =
          std::max({previous_index.value_or(0), replica.applied_index(), replica.digest_index()});
  }
  ReplicaComparison comparison{shard.shard, shard.replicas[0].status.digest_index()};
  for (const auto& [node_name, replica] : shard.replicas) {
    if (replica.digest_index() != comparison.epoch_index || replica.digest_index() <= previous_index)
      return std::nullopt;
    comparison.digests[node_name] = replica.digest();
  }
  return comparison;
}

ReplicaComparer::ReplicaComparer(const std::vector<ShardId>& shards) {
  for (const ShardId shard : shards) pending_.try_emplace(shard);
}

void ReplicaComparer::record_status(const ClusterStatus& status) {
  if (pending_.empty() && comparisons_.empty()) {
    for (const ShardReport& shard : status.shards) pending_.try_emplace(shard.shard);
  }
  for (auto entry = pending_.begin(); entry != pending_.end();) {
    const auto comparison = entry->second.find_new_digests(status.get_shard(entry->first));
    if (comparison) comparisons_.push_back(*comparison);
    entry = comparison ? pending_.erase(entry) : std::next(entry);
  }
}

void ReplicaComparer::request_digests(const ClusterStatus& status,
                                      absl::FunctionRef<bool(ShardId)> send_request) {
  DigestSlots slots(status);
  for (const ShardReport& shard : status.shards) {
    const auto entry = pending_.find(shard.shard);
    if (is_computing_digest(shard) || (entry != pending_.end() && entry->second.is_requested))
      slots.take_slots(shard);
  }
  for (auto& [shard, state] : pending_) {
    const ShardReport& report = status.shards[shard];
    if (report.replicas.size() != kReplicaCount || is_computing_digest(report)) continue;
    const bool is_due = state.is_requested ? state.resend_timer.is_due() : slots.has_slots(report);
    if (!is_due || !send_request(shard)) continue;
    state.resend_timer.record_send();
    if (!std::exchange(state.is_requested, true)) slots.take_slots(report);
  }
}

bool ReplicaComparer::has_running_digest(const ClusterStatus& status) const {
  return std::ranges::any_of(
      pending_, [&](const auto& entry) { return is_computing_digest(status.shards[entry.first]); });
}

std::vector<ShardId> ReplicaComparer::list_pending_shards() const {
  std::vector<ShardId> shards;
  shards.reserve(pending_.size());
  for (const auto& [shard, state] : pending_) shards.push_back(shard);
  return shards;
}

}  // namespace tideline
