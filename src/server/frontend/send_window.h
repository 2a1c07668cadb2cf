// Counts the sends of a client or a thread that await their final answer, against an InFlightLimit.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>

#include "model/limits.h"
#include "model/topology.h"
#include "server/server_limits.h"

namespace tideline {

// A small request can have megabytes of results. So a send with results also counts with the moving average
// of the recent result sizes. That paces reads by their answers, so it must not apply to a shard that gives
// none: its sends would keep the window closed to all other shards.
class SendWindow {
 public:
  explicit SendWindow(InFlightLimit limit, size_t initial_result_bytes = 0)
      : limit_(limit), assumed_result_bytes_(initial_result_bytes) {}

  void add_send(size_t request_bytes, bool has_results) {
    ++send_count_;
    request_bytes_ += request_bytes;
    result_send_count_ += has_results;
  }
  void remove_send(size_t request_bytes, bool has_results) {
    --send_count_;
    request_bytes_ -= request_bytes;
    result_send_count_ -= has_results;
  }
  // These bracket the time from a send with results to its first answer.
  void begin_result_wait(ShardId origin, Time now) {
    ShardWaits& waits = shard_waits_.try_emplace(origin, ShardWaits{.progress_time = now}).first->second;
    ++waits.send_count;
    stalled_send_count_ += waits.is_stalled;
  }
  void end_result_wait(ShardId origin, bool is_executed, Time now) {
    ShardWaits& waits = shard_waits_.at(origin);
    if (waits.is_stalled) stalled_send_count_ -= is_executed ? waits.send_count : 1;
    --waits.send_count;
    if (!is_executed) return;
    waits = {.send_count = waits.send_count, .progress_time = now};
    if (waits.send_count == 0) shard_waits_.erase(origin);
  }
  // Until its next result, no results are expected of a shard that has given none for kStallTimeout.
  void mark_stalled_shards(Time now) {
    for (auto& [origin, waits] : shard_waits_) {
      if (waits.is_stalled || now - waits.progress_time < kStallTimeout) continue;
      waits.is_stalled = true;
      stalled_send_count_ += waits.send_count;
    }
  }
  void record_result_size(size_t result_bytes) {
    mean_result_bytes_ = (mean_result_bytes_ * (kAverageLength - 1) + result_bytes) / kAverageLength;
    assumed_result_bytes_ = assumed_result_bytes_ * (kAverageLength - 1) / kAverageLength;
  }
  // The node had no memory for the results of a send, whose size it does not report.
  void record_result_refusal() {
    record_result_size(kMaxValueBytes);
    is_awaiting_memory_ = retained_result_count_ > 0;
  }
  // These count the large results that the node keeps until they are confirmed.
  void add_retained_result() { ++retained_result_count_; }
  void remove_retained_result() {
    --retained_result_count_;
    is_awaiting_memory_ = false;
  }

  // True from a refusal until one of the client's own results is released. A refusal frees its slot at once,
  // so a stream would otherwise have its whole batch executed and refused while one confirmation is late.
  bool is_awaiting_memory() const { return is_awaiting_memory_; }
  // A window that is not full admits one more send of any size.
  bool is_full() const {
    const size_t result_count = result_send_count_ - stalled_send_count_;
    return send_count_ >= limit_.send_count ||
           request_bytes_ + result_count * (mean_result_bytes_ + assumed_result_bytes_) >= limit_.bytes ||
           result_count * mean_result_bytes_ >= limit_.result_bytes;
  }

 private:
  static constexpr size_t kAverageLength = 16;
  // It exceeds a round trip to any region, and ends a pause before a client's default failover timeout.
  static constexpr Duration kStallTimeout = std::chrono::milliseconds(500);

  struct ShardWaits {
    size_t send_count = 0;
    // The time of the last result, or the start of the wait.
    Time progress_time;
    bool is_stalled = false;
  };

  InFlightLimit limit_;
  size_t send_count_ = 0;
  size_t request_bytes_ = 0;
  size_t result_send_count_ = 0;
  absl::flat_hash_map<ShardId, ShardWaits> shard_waits_;
  // The sum of send_count over the stalled shards.
  size_t stalled_send_count_ = 0;
  size_t retained_result_count_ = 0;
  bool is_awaiting_memory_ = false;
  size_t mean_result_bytes_ = 0;
  // The part of `initial_result_bytes` that observed results have not yet replaced in the average.
  size_t assumed_result_bytes_;
};

}  // namespace tideline
