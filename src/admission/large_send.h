// The send whose large piece a node's leaders admitted last. Its other pieces on the node need no capacity in
// the pools, which its own bytes may have filled. What they produce is limited by rejections instead.
#pragma once

#include <map>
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
  // Returns what the admitted pieces of the attempt have produced, if `send` is the holder: all results, and
  // the appended values of the shards whose home is `home`.
  Output get_output(const SendKey& send, const AttemptKey& attempt, NodeId home) const {
    const std::lock_guard lock(mutex_);
    if (!continues_attempt(send, attempt)) return {};
    const auto entry = appended_bytes_by_home_.find(home);
    return {entry == appended_bytes_by_home_.end() ? 0 : entry->second, result_bytes_};
  }
  // Makes `send` the holder.
  void add_output(const SendKey& send, const AttemptKey& attempt, NodeId home, const Output& output) {
    const std::lock_guard lock(mutex_);
    if (!continues_attempt(send, attempt)) {
      appended_bytes_by_home_.clear();
      result_bytes_ = 0;
    }
    send_ = send;
    attempt_ = attempt;
    if (output.appended_bytes > 0) appended_bytes_by_home_[home] += output.appended_bytes;
    result_bytes_ += output.result_bytes;
  }

 private:
  bool continues_attempt(const SendKey& send, const AttemptKey& attempt) const {
    return send == send_ && attempt != AttemptKey() && (attempt == attempt_ || attempt_ == AttemptKey());
  }

  mutable std::mutex mutex_;
  SendKey send_;
  AttemptKey attempt_;
  std::map<NodeId, size_t> appended_bytes_by_home_;
  size_t result_bytes_ = 0;
};

}  // namespace tideline
