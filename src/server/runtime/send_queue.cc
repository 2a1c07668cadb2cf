#include "server/runtime/send_queue.h"

namespace tideline {

void SendQueue::push_batch(SendBatch batch) {
  const std::lock_guard lock(mutex_);
  if (batches_.empty()) oldest_arrival_ = batch.arrival;
  byte_count_ += batch.sends.size();
  batches_.push_back(std::move(batch));
}

void SendQueue::pop_batches(size_t max_bytes, std::vector<SendBatch>& batches) {
  if (is_empty()) return;
  const std::lock_guard lock(mutex_);
  size_t popped_bytes = 0;
  while (!batches_.empty() && popped_bytes < max_bytes) {
    popped_bytes += batches_.front().sends.size();
    batches.push_back(std::move(batches_.front()));
    batches_.pop_front();
  }
  byte_count_ -= popped_bytes;
  oldest_arrival_ = batches_.empty() ? Time::max() : batches_.front().arrival;
}

}  // namespace tideline
