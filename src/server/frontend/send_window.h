// Counts the sends of a client or a thread that await their final answer, against an InFlightLimit.
#pragma once

#include <cstddef>

#include "model/limits.h"
#include "server/server_limits.h"

namespace tideline {

// A small request can have megabytes of results. So a send with results also counts with the moving average
// of the recent result sizes.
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
    return send_count_ >= limit_.send_count ||
           request_bytes_ + result_send_count_ * (mean_result_bytes_ + assumed_result_bytes_) >=
               limit_.bytes ||
           result_send_count_ * mean_result_bytes_ >= limit_.result_bytes;
  }

 private:
  static constexpr size_t kAverageLength = 16;

  InFlightLimit limit_;
  size_t send_count_ = 0;
  size_t request_bytes_ = 0;
  size_t result_send_count_ = 0;
  size_t retained_result_count_ = 0;
  bool is_awaiting_memory_ = false;
  size_t mean_result_bytes_ = 0;
  // The part of `initial_result_bytes` that observed results have not yet replaced in the average.
  size_t assumed_result_bytes_;
};

}  // namespace tideline
