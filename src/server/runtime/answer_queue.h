// The answers that wait for one front-end thread.
#pragma once

#include <cstdint>
#include <functional>
#include <mutex>
#include <utility>
#include <vector>

#include "base/byte_buffer.h"
#include "model/wait.h"

namespace tideline {

struct AnswerBatch {
  // The SendHeader::slot of each answer. They stand apart so that the consumer can prefetch the slots.
  std::vector<uint32_t> slots;
  // Concatenated encoded Answers.
  ByteBuffer answers;
  // The answers that the QueuedResultLimit has refused since the previous batch.
  uint32_t dropped_result_count = 0;
  // The slots and waits of the slow sends among the answers.
  std::vector<std::pair<uint32_t, WaitList>> waits;
};

// All methods are thread-safe.
class AnswerQueue {
 public:
  // An empty batch only wakes the consumer.
  void push_batch(AnswerBatch batch) {
    const std::lock_guard lock(mutex_);
    batches_.push_back(std::move(batch));
    if (wake_consumer_) std::exchange(wake_consumer_, nullptr)();
  }

  // Moves all batches to `batches`, which is empty.
  void pop_all(std::vector<AnswerBatch>& batches) {
    const std::lock_guard lock(mutex_);
    batches.swap(batches_);
  }

  // Makes the next push_batch call `wake_consumer`. Does nothing and returns false if the queue is not empty.
  bool arm_wakeup(std::function<void()> wake_consumer) {
    const std::lock_guard lock(mutex_);
    if (!batches_.empty()) return false;
    wake_consumer_ = std::move(wake_consumer);
    return true;
  }

  // Follows a successful arm_wakeup. Returns true if `wake_consumer` has been called.
  bool disarm_wakeup() {
    const std::lock_guard lock(mutex_);
    return std::exchange(wake_consumer_, nullptr) == nullptr;
  }

 private:
  std::mutex mutex_;
  std::vector<AnswerBatch> batches_;
  std::function<void()> wake_consumer_;
};

}  // namespace tideline
