#include "controller/move_tracker.h"

#include <algorithm>

namespace tideline {
namespace {

// The membership changes of a move take about as long as copying this many bytes.
constexpr uint64_t kFixedCostBytes = uint64_t{64} << 20;
// An incoming copy that has what its leader had applied this long ago has caught up. It exceeds the
// difference between the ages of their reports.
constexpr Duration kMaxLearnerLag = std::chrono::seconds(5);
// A longer time without a move ends a series.
constexpr Duration kMaxSeriesGap = std::chrono::seconds(5);

}  // namespace

void MoveTracker::record_sample(const Topology& topology, const ClusterLoad& load, Time now) {
  sample_time_ = now;
  for (ShardId shard = 0; shard < topology.shards.size(); ++shard) {
    if (topology.shards[shard].is_moving()) {
      update_move(topology, load, shard);
    } else if (const auto move = moves_.extract(shard)) {
      finished_cost_ += kFixedCostBytes + move.mapped().total_bytes;
    }
  }
  if (last_active_time_ < now - kMaxSeriesGap) {
    start_time_ = now;
    finished_cost_ = 0;
  }
  if (!moves_.empty()) last_active_time_ = now;
}

void MoveTracker::update_move(const Topology& topology, const ClusterLoad& load, ShardId shard) {
  const auto [entry, is_new] = moves_.try_emplace(shard);
  Move& move = entry->second;
  const uint64_t placement_version = topology.shards[shard].placement_version;
  const ReplicaLoad* leader = load.shards[shard].leader_load;
  if (is_new || move.placement_version != placement_version)
    move = {.placement_version = placement_version, .progress_time = sample_time_};
  if (leader == nullptr) {
    move.progress_time = sample_time_;
    return;
  }
  const std::vector<NodeId> incoming_nodes = list_incoming_nodes(topology, load, shard);
  EpochIndex applied_index = 0;
  for (const NodeId node : incoming_nodes) {
    if (const ReplicaLoad* replica = load.find_replica(node, shard)) applied_index += replica->applied_index;
  }
  const bool has_snapshot = incoming_nodes.empty() || (applied_index > 0 && leader->sent_bytes == 0);
  const uint64_t total_bytes = std::max(load.shards[shard].stored_bytes, leader->sent_bytes);
  const uint64_t copied_bytes = has_snapshot ? total_bytes : leader->sent_bytes;
  if (move.leader_sample_time <= sample_time_ - kMaxLearnerLag) {
    move.leader_indexes = {move.leader_indexes[1], leader->applied_index};
    move.leader_sample_time = sample_time_;
  }
  // A copy that has caught up keeps applying epochs, which brings the end of its move no nearer.
  const bool is_catching_up =
      move.applied_index < move.leader_indexes[0] || applied_index < move.applied_index;
  if ((is_catching_up && applied_index != move.applied_index) ||
      (!has_snapshot && copied_bytes != move.copied_bytes))
    move.progress_time = sample_time_;
  move.copied_bytes = copied_bytes;
  move.total_bytes = total_bytes;
  move.applied_index = applied_index;
}

std::vector<ActiveMove> MoveTracker::list_moves() const {
  std::vector<ActiveMove> moves;
  for (const auto& [shard, move] : moves_) moves.push_back({shard, move.copied_bytes, move.total_bytes});
  return moves;
}

std::optional<Duration> MoveTracker::estimate_time(size_t move_count, uint64_t byte_count) const {
  uint64_t done_cost = finished_cost_;
  for (const auto& [shard, move] : moves_) done_cost += move.copied_bytes;
  // A few bytes say nothing about the fixed costs.
  if (done_cost < kFixedCostBytes) return std::nullopt;
  const auto remaining_cost = static_cast<double>(move_count * kFixedCostBytes + byte_count);
  return std::chrono::duration_cast<Duration>((sample_time_ - start_time_) *
                                              (remaining_cost / static_cast<double>(done_cost)));
}

}  // namespace tideline
