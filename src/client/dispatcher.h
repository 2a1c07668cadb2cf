// The thread of a client and its event loop.
//
// An idle dispatcher waits in the completion queue, and a submission wakes it. Under load it instead sleeps
// for the batch interval and then polls, so that neither submissions nor answers cost a wake-up.
#pragma once

#include <grpcpp/alarm.h>

#include <thread>

#include "client/request_pool.h"
#include "client/request_tracker.h"
#include "client/task_queue.h"

namespace tideline::client {

// The public methods are thread-safe.
class Dispatcher {
 public:
  explicit Dispatcher(const ClientOptions& options);

  // Ends all requests and joins the thread. It must be called once, before destruction.
  void stop_thread();

  Submission make_submission(RequestKind kind, const RequestOptions& options) const;
  // From a callback, FullPolicy::kWait exceeds the bounds, because waiting would deadlock.
  bool submit_request(const Transaction& transaction, const Submission& submission, Callbacks&& callbacks,
                      FullPolicy policy = FullPolicy::kWait);
  // Call it for each submission of the application. False means that it must be discarded, because callbacks
  // would otherwise keep the shutdown from ending.
  bool permit_submission();
  void schedule_task(Clock::time_point time, std::function<void()> task);
  // Waits for the dispatcher's thread. See EndpointSet::list_feed_targets.
  FeedTargets list_feed_targets();
  // Throws std::logic_error on the dispatcher's thread, where the blocking call `name` would deadlock.
  void check_may_block(std::string_view name) const;

 private:
  void run_loop();
  // Returns false once a stop has been requested.
  bool admit_new_requests();
  // Returns by `deadline`, or earlier for a submission, an event or a task.
  void wait_for_work(Clock::time_point deadline);
  // Waits for the first event until `deadline`, then handles those that are ready.
  void handle_events(Clock::time_point deadline);
  void shut_down();

  const std::chrono::milliseconds default_timeout_;
  const Clock::duration batch_interval_;
  const size_t empty_poll_limit_;
  grpc::CompletionQueue queue_;
  grpc::Alarm wake_alarm_;
  // An alarm may be set again only after its event has been taken from the queue.
  std::atomic<bool> is_wake_pending_ = false;
  TaskQueue tasks_;
  RequestPool pool_;
  RequestTracker tracker_;
  std::vector<Request*> new_requests_;
  // The last handle_events ended at its time limit, so the thread must not sleep.
  bool has_unhandled_events_ = false;
  // Set during the shutdown. Only the dispatcher's thread uses it.
  std::optional<size_t> remaining_submission_count_;
  std::thread thread_;
};

}  // namespace tideline::client
