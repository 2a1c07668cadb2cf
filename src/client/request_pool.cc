#include "client/request_pool.h"

#include <utility>

#include "base/prefetch.h"

namespace tideline::client {
namespace {

// A recycled request keeps a buffer up to this size.
constexpr size_t kMaxRetainedBytes = 1024;

}  // namespace

bool RequestPool::add_request(const Transaction& transaction, const Submission& submission,
                              Callbacks&& callbacks, FullPolicy policy) {
  std::unique_lock lock(mutex_);
  const auto has_capacity = [&] {
    return pending_count_ < max_request_count_ && pending_bytes_ < max_bytes_;
  };
  if (policy == FullPolicy::kRefuse && !has_capacity()) return false;
  if (policy == FullPolicy::kWait) has_capacity_.wait_until(lock, submission.deadline, has_capacity);

  if (free_requests_.empty()) {
    Request& created = requests_.emplace_back();
    created.tag = requests_.size() - 1;
    created.advance_tag();
    free_requests_.push_back(&created);
  }
  Request& request = *free_requests_.back();
  request.assign_submission(transaction, submission, std::move(callbacks));
  new_requests_.push_back(&request);
  free_requests_.pop_back();
  if (!free_requests_.empty()) prefetch_object(free_requests_.back());
  ++pending_count_;
  pending_bytes_ += request.get_size();
  wake_if_waiting();
  return true;
}

void RequestPool::request_stop() {
  const std::lock_guard lock(mutex_);
  is_stop_requested_ = true;
  wake_if_waiting();
}

bool RequestPool::take_new_requests(std::vector<Request*>& requests) {
  const std::lock_guard lock(mutex_);
  is_dispatcher_waiting_ = false;
  requests.swap(new_requests_);
  return is_stop_requested_;
}

bool RequestPool::begin_wait() {
  const std::lock_guard lock(mutex_);
  is_dispatcher_waiting_ = new_requests_.empty() && !is_stop_requested_;
  return is_dispatcher_waiting_;
}

void RequestPool::release_requests(std::vector<Request*>& requests) {
  if (requests.empty()) return;
  size_t byte_count = 0;
  for (Request* request : requests) {
    byte_count += request->get_size();
    // Assigning an empty string would keep the capacity, so the buffer is moved out instead.
    if (request->get_size() > kMaxRetainedBytes) std::exchange(request->transaction, {});
  }
  {
    const std::lock_guard lock(mutex_);
    free_requests_.insert(free_requests_.end(), requests.begin(), requests.end());
    pending_count_ -= requests.size();
    pending_bytes_ -= byte_count;
  }
  has_capacity_.notify_all();
  requests.clear();
}

void RequestPool::wake_if_waiting() {
  if (std::exchange(is_dispatcher_waiting_, false)) wake_dispatcher_();
}

}  // namespace tideline::client
