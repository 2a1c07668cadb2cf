// Tracks which replicas of a worker an iteration has to visit, so that an idle shard costs almost nothing.
//
// A replica is active in the iteration of an input and in the next, from a wakeup that it has requested, and
// while it waits for its disk. Every heartbeat activates all, so a missing activation can only cause a delay.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <span>
#include <vector>

#include "protocol/replica.h"

namespace tideline {

class ReplicaSchedule {
 public:
  ReplicaSchedule(size_t shard_count, WorkerClock& clock) : clock_(clock), entries_(shard_count) {}

  // Replaces the replicas, and activates them.
  void set_replicas(std::span<const std::unique_ptr<Replica>> replicas);
  // Does nothing for a shard without a replica.
  void activate_replica(ShardId shard) { entries_[shard].remaining_iterations = kIterationsPerInput; }
  void activate_all_replicas();
  // Activates the leaders that got work without a message, as when a dependency became durable.
  void activate_leaders_with_work();
  // Activates each inactive replica for which `has_input` returns true.
  void poll_inactive_replicas(absl::FunctionRef<bool(Replica&)> has_input);

  // Activates the replicas whose wakeup is due.
  void begin_iteration();
  // Requests the first wakeup of any replica.
  void finish_iteration();

  // Calls `visit` with each active replica, and notes the wakeups that it requests.
  void visit_replicas(const auto& visit) {
    for (const ShardId shard : shards_) {
      Entry& entry = entries_[shard];
      if (entry.remaining_iterations == 0) continue;
      const Time other_wakeup = std::exchange(clock_.next_wakeup, entry.wakeup);
      visit(*entry.replica);
      entry.wakeup = std::exchange(clock_.next_wakeup, other_wakeup);
    }
  }
  void visit_leaders(const auto& visit) {
    visit_replicas([&](Replica& replica) {
      if (Leader* leader = replica.get_leader()) visit(*leader);
    });
  }
  bool has_replica(const auto& predicate) const {
    return std::ranges::any_of(shards_, [&](ShardId shard) {
      return entries_[shard].remaining_iterations > 0 && predicate(*entries_[shard].replica);
    });
  }
  // Makes the next leader the first to be visited.
  void rotate_leaders();

 private:
  static constexpr uint8_t kIterationsPerInput = 2;

  struct Entry {
    Replica* replica = nullptr;
    Time wakeup = Time::max();
    uint8_t remaining_iterations = 0;
    // The replica led when it last became inactive.
    bool was_leader = false;
  };

  WorkerClock& clock_;
  // Indexed by ShardId.
  std::vector<Entry> entries_;
  // Those with a replica, in the order of the visits.
  std::vector<ShardId> shards_;
};

}  // namespace tideline
