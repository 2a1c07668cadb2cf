// Limits the resends of refused requests, so that an overload leaves no backlog in the client.
// journal/decisions/admission.md has the measurements. Not thread-safe.
#pragma once

#include <cstddef>

namespace tideline::client {

// A token bucket. A resend takes a token, and kConfirmationsPerToken confirmations return one.
class ResendBudget {
 public:
  explicit ResendBudget(size_t max_token_count)
      : max_token_count_(max_token_count), token_count_(max_token_count) {}

  void record_confirmation() {
    if (++confirmation_count_ % kConfirmationsPerToken == 0 && token_count_ < max_token_count_)
      ++token_count_;
  }

  // Returns whether a refused request may be resent, while the client has `unfinished_count` requests.
  bool permit_resend(size_t unfinished_count) {
    if (unfinished_count <= kMaxExemptRequestCount) return true;
    if (token_count_ == 0) return false;
    --token_count_;
    return true;
  }

 private:
  static constexpr size_t kConfirmationsPerToken = 200;
  // So few requests are no backlog.
  static constexpr size_t kMaxExemptRequestCount = 256;

  const size_t max_token_count_;
  size_t token_count_;
  size_t confirmation_count_ = 0;
};

}  // namespace tideline::client
