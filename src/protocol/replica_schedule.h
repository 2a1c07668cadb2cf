// Tracks which replicas of a worker an iteration has to visit, so that an idle shard costs almost nothing.
//
// A replica is active in the iteration of an input and in the next, from a wakeup that it has requested, and
// while it waits for its disk. Every heartbeat activates all, so a missing activation can only cause a delay.
//
// On a busy worker, a follower gets an epoch or a publication in nearly every iteration, but applies epochs
// only in batches. Those inputs therefore *defer* its activation, and only its log is visited until then.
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
  void set_shard_count(size_t shard_count) { entries_.resize(shard_count); }

  // Replaces the replicas, and activates them.
  void set_replicas(std::span<const std::unique_ptr<Replica>> replicas);
  // Does nothing for a shard without a replica.
  void activate_replica(ShardId shard) { entries_[shard].remaining_iterations = kIterationsPerInput; }
  void activate_all_replicas();
  // Like activate_replica, for an epoch or a publication. It activates a follower within kMaxDeferral.
  void record_stream_input(ShardId shard) {
    Entry& entry = entries_[shard];
    is_busy() && !entry.was_leader ? defer_activation(entry) : activate_replica(shard);
  }
  // Activates the leaders that got work without a message, as when a dependency became durable.
  void activate_leaders_with_work();
  // Activates each inactive replica for which `has_input` returns true. Omits the deferred ones.
  void poll_inactive_replicas(absl::FunctionRef<bool(Replica&)> has_input);

  // Starts to load the replicas that a busy worker is about to visit, which leave the cache between two
  // ticks.
  void prefetch_replicas() const;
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
  // Calls `visit` with each active or deferred replica. It must not request wakeups.
  void visit_logs(const auto& visit) {
    for (const ShardId shard : shards_) {
      if (const Entry& entry = entries_[shard]; entry.remaining_iterations > 0 || entry.is_deferred)
        visit(*entry.replica);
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
  static constexpr Duration kMaxDeferral = std::chrono::milliseconds(6);
  // A worker is busy after this many iterations that were less than kMaxDeferral apart.
  static constexpr int kBusyIterationCount = 16;

  struct Entry {
    Replica* replica = nullptr;
    Time wakeup = Time::max();
    uint8_t remaining_iterations = 0;
    // The replica led at the end of its last active iteration.
    bool was_leader = false;
    // `wakeup` is at most kMaxDeferral after the input that it stands for.
    bool is_deferred = false;
  };

  bool is_busy() const { return close_iteration_count_ == kBusyIterationCount; }
  void defer_activation(Entry& entry) const {
    entry.is_deferred = true;
    entry.wakeup = std::min(entry.wakeup, clock_.now + kMaxDeferral);
  }

  WorkerClock& clock_;
  // Indexed by ShardId.
  std::vector<Entry> entries_;
  // Those with a replica, in the order of the visits.
  std::vector<ShardId> shards_;
  Time last_iteration_time_;
  int close_iteration_count_ = 0;
};

}  // namespace tideline
