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
  void record_result_refusal() { record_result_size(kMaxValueBytes); }

  // A window that is not full admits one more send of any size.
  bool is_full() const { return is_at_limit() || !has_result_capacity(result_send_count_); }
  // These two consider only the requests. The second leaves an eighth of the limits.
  bool is_at_limit() const { return send_count_ >= limit_.send_count || request_bytes_ >= limit_.bytes; }
  bool is_nearly_at_limit() const {
    return send_count_ >= limit_.send_count - limit_.send_count / 8 ||
           request_bytes_ >= limit_.bytes - limit_.bytes / 8;
  }
  // True if the expected results of `result_count` sends leave room for another.
  bool has_result_capacity(size_t result_count) const {
    return fits_results(result_count * mean_result_bytes_, result_count * assumed_result_bytes_);
  }
  // The same with a reserve: an eighth for the observed sizes, and four times the limit for the assumed ones.
  bool has_result_reserve(size_t result_count) const {
    return fits_results(result_count * mean_result_bytes_ / 9 * 8, result_count * assumed_result_bytes_ / 4);
  }

 private:
  static constexpr size_t kAverageLength = 16;

  bool fits_results(size_t observed_bytes, size_t assumed_bytes) const {
    return request_bytes_ + observed_bytes + assumed_bytes < limit_.bytes &&
           observed_bytes < limit_.result_bytes;
  }

  InFlightLimit limit_;
  size_t send_count_ = 0;
  size_t request_bytes_ = 0;
  size_t result_send_count_ = 0;
  size_t mean_result_bytes_ = 0;
  // The part of `initial_result_bytes` that observed results have not yet replaced in the average.
  size_t assumed_result_bytes_;
};

}  // namespace tideline
