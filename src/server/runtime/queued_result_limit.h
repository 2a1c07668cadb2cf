// Bounds the large results in all AnswerQueues of a node, which accumulate while a front-end thread is slow.
#pragma once

#include <algorithm>
#include <atomic>

#include "model/answer.h"
#include "model/limits.h"
#include "protocol/options.h"

namespace tideline {

// All methods are thread-safe.
class QueuedResultLimit {
 public:
  // The minimum keeps a provisional answer from excluding its own final answer.
  explicit QueuedResultLimit(size_t limit_bytes) : limit_bytes_(std::max(limit_bytes, 2 * kMaxResultBytes)) {}

  // Returns false if the results of `answer` must be dropped. Below the limit it admits any size, so smaller
  // results cannot starve the largest. Provisional answers stop at half of the limit.
  [[nodiscard]] bool reserve_results(const Answer& answer) {
    const size_t result_bytes = answer.verdict.results.size();
    if (result_bytes <= kSmallOutputBytes) return true;
    for (size_t queued_bytes = queued_bytes_; queued_bytes < limit_bytes_ / (answer.is_final ? 1 : 2);) {
      if (queued_bytes_.compare_exchange_weak(queued_bytes, queued_bytes + result_bytes)) return true;
    }
    return false;
  }

  // Follows each reserve_results that returned true.
  void release_results(const Answer& answer) {
    if (answer.verdict.results.size() > kSmallOutputBytes) queued_bytes_ -= answer.verdict.results.size();
  }

 private:
  const size_t limit_bytes_;
  std::atomic<size_t> queued_bytes_ = 0;
};

}  // namespace tideline
