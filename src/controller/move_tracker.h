// Follows the moves that are in progress, to notice a stall and to estimate the time left.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <vector>

#include "controller/cluster_load.h"

namespace tideline {

struct ActiveMove {
  ShardId shard = 0;
  uint64_t copied_bytes = 0;
  uint64_t total_bytes = 0;
};

class MoveTracker {
 public:
  void record_sample(const Topology& topology, const ClusterLoad& load, Time now);

  std::vector<ActiveMove> list_moves() const;
  // Returns for how long the moving `shard` has had a leader and made no progress.
  Duration get_stall_time(ShardId shard) const { return sample_time_ - moves_.at(shard).progress_time; }
  // Extrapolates from the moves since the cluster was last at rest. Returns none without any progress.
  std::optional<Duration> estimate_time(size_t move_count, uint64_t byte_count) const;

 private:
  struct Move {
    uint64_t placement_version = 0;
    uint64_t copied_bytes = 0;
    uint64_t total_bytes = 0;
    // The sum over the incoming copies.
    EpochIndex applied_index = 0;
    Time progress_time;
    // The leader's applied index at the last two samples that were kMaxLearnerLag apart, the older first.
    std::array<EpochIndex, 2> leader_indexes{};
    Time leader_sample_time = Time::min();
  };

  void update_move(const Topology& topology, const ClusterLoad& load, ShardId shard);

  std::map<ShardId, Move> moves_;
  Time sample_time_;
  // These three describe the present series of moves.
  Time start_time_;
  Time last_active_time_ = Time::min();
  uint64_t finished_cost_ = 0;
};

}  // namespace tideline
