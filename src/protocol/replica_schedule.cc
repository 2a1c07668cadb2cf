#include "protocol/replica_schedule.h"

#include <algorithm>

#include "base/prefetch.h"

namespace tideline {
namespace {

// More would evict each other before their visits.
constexpr size_t kMaxPrefetchedReplicaCount = 48;
static_assert(
    sizeof(Replica) + sizeof(Leader) <= size_t{16} << 10,
    "prefetch_replicas loads both objects in every tick, so a large member must be allocated apart");

// The log and the store wake the worker, but do not say for which shard.
bool awaits_disk(Replica& replica) {
  const ReplicaState& state = replica.get_state();
  return state.log.has_unsynced_batches() ||
         state.applier.get_applied_index() < state.applier.get_durable_index();
}

}  // namespace

void ReplicaSchedule::set_replicas(std::span<const std::unique_ptr<Replica>> replicas) {
  shards_.clear();
  for (const std::unique_ptr<Replica>& replica : replicas) {
    shards_.push_back(replica->get_shard());
    entries_[shards_.back()] = {.replica = replica.get()};
  }
  activate_all_replicas();
}

void ReplicaSchedule::activate_all_replicas() {
  for (const ShardId shard : shards_) activate_replica(shard);
}

void ReplicaSchedule::activate_leaders_with_work() {
  for (const ShardId shard : shards_) {
    const Entry& entry = entries_[shard];
    if (entry.remaining_iterations > 0 || !entry.was_leader) continue;
    const Leader* leader = entry.replica->get_leader();
    if (leader != nullptr && (leader->has_work() || leader->needs_epoch())) activate_replica(shard);
  }
}

void ReplicaSchedule::poll_inactive_replicas(absl::FunctionRef<bool(Replica&)> has_input) {
  for (const ShardId shard : shards_) {
    const Entry& entry = entries_[shard];
    if (entry.remaining_iterations == 0 && !entry.is_deferred && has_input(*entry.replica))
      activate_replica(shard);
  }
}

void ReplicaSchedule::prefetch_replicas() const {
  if (!is_busy() || shards_.size() > kMaxPrefetchedReplicaCount) return;
  for (const ShardId shard : shards_) {
    const Entry& entry = entries_[shard];
    if (entry.remaining_iterations > 0 || entry.is_deferred) prefetch_object(entry.replica);
  }
  for (const ShardId shard : shards_) {
    const Entry& entry = entries_[shard];
    if (entry.remaining_iterations > 0 && entry.was_leader) prefetch_object(entry.replica->get_leader());
  }
}

void ReplicaSchedule::begin_iteration() {
  const bool is_close = clock_.now - std::exchange(last_iteration_time_, clock_.now) < kMaxDeferral;
  close_iteration_count_ = is_close ? std::min(close_iteration_count_ + 1, kBusyIterationCount) : 0;
  for (const ShardId shard : shards_) {
    Entry& entry = entries_[shard];
    if (entry.wakeup <= clock_.now)
      entry.remaining_iterations =
          std::max<uint8_t>(entry.remaining_iterations, entry.is_deferred ? 1 : kIterationsPerInput);
    if (entry.remaining_iterations == 0) continue;
    // An active replica requests its wakeups again.
    entry.wakeup = Time::max();
    entry.is_deferred = false;
  }
}

void ReplicaSchedule::finish_iteration() {
  for (const ShardId shard : shards_) {
    Entry& entry = entries_[shard];
    if (entry.remaining_iterations > 0) {
      entry.was_leader = entry.replica->get_leader() != nullptr;
      if (--entry.remaining_iterations == 0 && awaits_disk(*entry.replica)) {
        if (is_busy() && !entry.was_leader && entry.replica->get_log().is_vote_synced()) {
          defer_activation(entry);
        } else {
          entry.remaining_iterations = 1;
        }
      }
    }
    clock_.request_wakeup(entry.wakeup);
  }
}

void ReplicaSchedule::rotate_leaders() {
  if (shards_.empty()) return;
  const auto next_leader = std::find_if(shards_.begin() + 1, shards_.end(), [&](ShardId shard) {
    return entries_[shard].replica->get_leader() != nullptr;
  });
  std::rotate(shards_.begin(), next_leader, shards_.end());
}

}  // namespace tideline
