// The client sends that wait for one worker. Admission control is based on the backlog of this queue.
#pragma once

#include <atomic>
#include <deque>
#include <mutex>
#include <string>
#include <vector>

#include "base/codec.h"
#include "base/time.h"
#include "model/ids.h"

namespace tideline {

// Precedes each length-prefixed Transaction in a SendBatch.
struct SendHeader {
  // Identifies the send to its front-end thread.
  uint32_t slot = 0;
  ShardId origin = 0;
  bool needs_provisional = false;

  TIDELINE_FIELDS(slot, origin, needs_provisional)
};

struct SendBatch {
  uint16_t frontend_index = 0;
  Time arrival;
  std::string sends;
};

// All methods are thread-safe.
class SendQueue {
 public:
  void push_batch(SendBatch batch);
  // Appends the oldest batches to `batches`, until they reach `max_bytes` or the queue is empty.
  void pop_batches(size_t max_bytes, std::vector<SendBatch>& batches);

  bool is_empty() const { return byte_count_.load() == 0; }
  // True if the queue has more than `max_bytes`, and also a send that arrived before `min_arrival`.
  bool exceeds_backlog(size_t max_bytes, Time min_arrival) const {
    return byte_count_.load() > max_bytes && oldest_arrival_.load() < min_arrival;
  }

 private:
  std::mutex mutex_;
  std::deque<SendBatch> batches_;
  // Written under mutex_, and read without it.
  std::atomic<size_t> byte_count_ = 0;
  std::atomic<Time> oldest_arrival_ = Time::max();
};

}  // namespace tideline
