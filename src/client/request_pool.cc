#include "client/request_pool.h"

#include <utility>

namespace tideline::client {

bool RequestPool::add_request(const Transaction& transaction, const Submission& submission,
                              Callbacks&& callbacks, FullPolicy policy) {
  std::unique_lock lock(mutex_);
  const auto has_capacity = [&] {
    return requests_.get_used_count() < max_request_count_ && pending_bytes_ < max_bytes_;
  };
  if (policy == FullPolicy::kRefuse && !has_capacity()) return false;
  if (policy == FullPolicy::kWait) has_capacity_.wait_until(lock, submission.deadline, has_capacity);

  const uint32_t index = requests_.allocate_slot();
  Request& request = requests_[index];
  if (request.tag == 0) {
    request.tag = index;
    request.advance_tag();
  }
  request.assign_submission(transaction, submission, std::move(callbacks));
  new_requests_.push_back(&request);
  pending_bytes_ += request.get_size();
  wake_if_waiting();
  return true;
}

void RequestPool::request_stop() {
  const std::lock_guard lock(mutex_);
  is_stop_requested_ = true;
  wake_if_waiting();
}

void RequestPool::interrupt_wait() {
  const std::lock_guard lock(mutex_);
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
  {
    const std::lock_guard lock(mutex_);
    for (const Request* request : requests) {
      pending_bytes_ -= request->get_size();
      requests_.release_slot(request->get_index());
    }
  }
  has_capacity_.notify_all();
  requests.clear();
}

void RequestPool::wake_if_waiting() {
  if (std::exchange(is_dispatcher_waiting_, false)) wake_dispatcher_();
}

}  // namespace tideline::client
