// Passes requests from application threads to the dispatcher's thread, bounds their number and size, and
// recycles them. It is the only state that those threads share.
#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <vector>

#include "client/request.h"
#include "rpc/slot_ring.h"

namespace tideline::client {

// What a submission does while the pool is full.
enum class FullPolicy : uint8_t { kWait, kRefuse, kExceed };

class RequestPool {
 public:
  // `wake_dispatcher` is called at most once per begin_wait.
  RequestPool(size_t max_request_count, size_t max_bytes, std::function<void()> wake_dispatcher)
      : max_request_count_(max_request_count),
        max_bytes_(max_bytes),
        wake_dispatcher_(std::move(wake_dispatcher)) {}

  // Returns false only with kRefuse. kWait stops waiting at the submission's deadline.
  bool add_request(const Transaction& transaction, const Submission& submission, Callbacks&& callbacks,
                   FullPolicy policy);
  void request_stop();
  // Ends the current wait of the dispatcher, if there is one.
  void interrupt_wait();

  // The remaining methods are for the dispatcher's thread.
  // Swaps the new requests into the empty `requests`, ends a wait, and returns whether a stop was requested.
  bool take_new_requests(std::vector<Request*>& requests);
  // Returns false if there is work. Otherwise the next submission or stop wakes the dispatcher.
  bool begin_wait();
  // Recycles ended requests, and clears `requests`.
  void release_requests(std::vector<Request*>& requests);

 private:
  void wake_if_waiting();

  const size_t max_request_count_;
  const size_t max_bytes_;
  const std::function<void()> wake_dispatcher_;

  std::mutex mutex_;
  std::condition_variable has_capacity_;
  rpc::SlotRing<Request> requests_;
  std::vector<Request*> new_requests_;
  size_t pending_bytes_ = 0;
  bool is_dispatcher_waiting_ = false;
  bool is_stop_requested_ = false;
};

}  // namespace tideline::client
