// The send whose large piece a node's leaders admitted last. Its other pieces on the node need no capacity in
// the pools, which its own bytes may have filled. What they produce is limited by rejections instead.
#pragma once

#include <mutex>
#include <tuple>

#include "model/ids.h"

namespace tideline {

// All methods are thread-safe.
class LargeSend {
 public:
  // The fields of SendAddress and of AttemptId. An origin's first piece has no attempt yet.
  using SendKey = std::tuple<NodeId, uint16_t, uint64_t>;
  using AttemptKey = std::tuple<ShardId, Term, uint64_t>;
  struct Output {
    size_t appended_bytes = 0;
    size_t result_bytes = 0;
  };

  bool is_holder(const SendKey& send) const {
    const std::lock_guard lock(mutex_);
    return send == send_;
  }
  // Returns what the admitted pieces of the attempt have produced, if `send` is the holder.
  Output get_output(const SendKey& send, const AttemptKey& attempt) const {
    const std::lock_guard lock(mutex_);
    return continues_attempt(send, attempt) ? output_ : Output();
  }
  // Makes `send` the holder.
  void add_output(const SendKey& send, const AttemptKey& attempt, const Output& output) {
    const std::lock_guard lock(mutex_);
    if (!continues_attempt(send, attempt)) output_ = {};
    send_ = send;
    attempt_ = attempt;
    output_.appended_bytes += output.appended_bytes;
    output_.result_bytes += output.result_bytes;
  }

 private:
  bool continues_attempt(const SendKey& send, const AttemptKey& attempt) const {
    return send == send_ && attempt != AttemptKey() && (attempt == attempt_ || attempt_ == AttemptKey());
  }

  mutable std::mutex mutex_;
  SendKey send_;
  AttemptKey attempt_;
  Output output_;
};

}  // namespace tideline
