#include "client/dispatcher.h"

#include <pthread.h>

#include <algorithm>
#include <stdexcept>

#include "base/prefetch.h"
#include "client/completion_flag.h"
#include "client/poll_schedule.h"
#include "rpc/empty_polls.h"

namespace tideline::client {
namespace {

// Bounds one round of event handling, so that a flood of answers does not delay sends.
constexpr auto kMaxEventHandlingTime = std::chrono::milliseconds(4);
// A wait in the completion queue can end this late, because gRPC rounds its deadline up twice.
constexpr auto kMaxWaitError = std::chrono::milliseconds(2);

// During the shutdown, callbacks may submit one request for each unfinished one, and this many more.
constexpr size_t kShutdownSubmissionCount = 1000;

thread_local const Dispatcher* running_dispatcher = nullptr;

gpr_timespec convert_deadline(Clock::time_point deadline) {
  const Clock::time_point now = Clock::now();
  if (deadline <= now) return gpr_inf_past(GPR_CLOCK_MONOTONIC);
  return gpr_time_add(gpr_now(GPR_CLOCK_MONOTONIC),
                      gpr_time_from_nanos(std::chrono::nanoseconds(deadline - now).count(), GPR_TIMESPAN));
}

}  // namespace

Dispatcher::Dispatcher(const ClientOptions& options)
    : default_timeout_(options.timeout),
      batch_interval_(options.batch_interval),
      empty_poll_limit_(rpc::compute_empty_poll_limit(options.connections_per_node, /*queue_count=*/1)),
      pool_(options.max_pending_requests, options.max_pending_bytes,
            [this] {
              if (!is_wake_pending_.exchange(true))
                wake_alarm_.Set(&queue_, convert_deadline({}), &wake_alarm_);
            }),
      tracker_(options, queue_) {
  if (options.max_pending_requests == 0 || options.max_pending_bytes == 0) {
    throw std::invalid_argument("max_pending_requests and max_pending_bytes must be positive");
  }
  if (options.connections_per_node == 0) throw std::invalid_argument("connections_per_node must be positive");
  thread_ = std::thread([this] {
    pthread_setname_np(pthread_self(), "tideline-client");
    running_dispatcher = this;
    run_loop();
    shut_down();
  });
}

void Dispatcher::stop_thread() {
  pool_.request_stop();
  thread_.join();
}

Submission Dispatcher::make_submission(RequestKind kind, const RequestOptions& options) const {
  Submission submission{kind,
                        options.request_id,
                        get_deadline(options.timeout.value_or(default_timeout_)),
                        options.allow_resend,
                        options.id_partition,
                        options.id_scope};
  // On the wire, 0 selects the time of the id. A node refuses 1, like any other time before 2020.
  if (options.request_time) {
    submission.request_time =
        std::max<int64_t>(options.request_time->time_since_epoch() / std::chrono::microseconds(1), 1);
  }
  if (kind != RequestKind::kTransaction) return submission;
  static_assert(static_cast<int>(ReadMode::kFresh) == v1::ReadOptions::FRESH);
  submission.read_mode = static_cast<v1::ReadOptions::Mode>(options.read_mode);
  submission.token = options.token;
  // On the wire, 0 selects the default.
  if (options.max_staleness)
    submission.max_staleness_ms =
        static_cast<uint32_t>(std::clamp<int64_t>(options.max_staleness->count(), 1, UINT32_MAX));
  return submission;
}

bool Dispatcher::submit_request(const Transaction& transaction, const Submission& submission,
                                Callbacks&& callbacks, FullPolicy policy) {
  if (policy == FullPolicy::kWait && running_dispatcher == this) policy = FullPolicy::kExceed;
  return pool_.add_request(transaction, submission, std::move(callbacks), policy);
}

bool Dispatcher::permit_submission() {
  if (running_dispatcher != this || !remaining_submission_count_) return true;
  if (*remaining_submission_count_ == 0) return false;
  --*remaining_submission_count_;
  return true;
}

void Dispatcher::schedule_task(Clock::time_point time, std::function<void()> task) {
  tasks_.add_task(time, std::move(task));
  pool_.interrupt_wait();
}

FeedTargets Dispatcher::list_feed_targets() {
  FeedTargets targets;
  CompletionFlag flag;
  schedule_task(Clock::now(), [&] {
    targets = tracker_.get_endpoints().list_feed_targets(Clock::now());
    flag.mark_complete();
  });
  flag.wait_until_complete();
  return targets;
}

void Dispatcher::check_may_block(std::string_view name) const {
  if (running_dispatcher != this) return;
  throw std::logic_error(std::string(name) + " blocks, so a callback or a coroutine must not call it");
}

void Dispatcher::run_loop() {
  Clock::time_point last_send_time;
  Clock::time_point wake_time;
  PollSchedule poll_schedule(batch_interval_);
  while (true) {
    tasks_.run_due_tasks(Clock::now());
    if (!admit_new_requests()) return;
    const Clock::time_point now = Clock::now();
    const Clock::time_point update_time = tracker_.get_endpoints().update_endpoints(now);
    tracker_.run_timers(now);
    const size_t request_count = tracker_.send_batch(now);
    pool_.release_requests(tracker_.get_ended_requests());

    const bool is_loaded =
        request_count > 1 || (request_count == 1 && now - last_send_time < batch_interval_);
    if (request_count > 0) last_send_time = now;
    if (has_unhandled_events_) {
      wake_time = Clock::now();
      handle_events({});
    } else if (is_loaded && !tracker_.has_queued_requests()) {
      std::this_thread::sleep_until(poll_schedule.plan_poll(wake_time, request_count, Clock::now()));
      wake_time = Clock::now();
      const uint64_t message_count = tracker_.get_message_count();
      handle_events({});
      poll_schedule.record_poll(wake_time, tracker_.get_message_count() != message_count);
    } else {
      wait_for_work(std::min(update_time, tracker_.get_next_timer()));
      wake_time = Clock::now();
    }
    // The slots are still cached.
    pool_.release_requests(tracker_.get_ended_requests());
  }
}

void Dispatcher::wait_for_work(Clock::time_point deadline) {
  if (!pool_.begin_wait()) return handle_events({});
  const Clock::time_point task_time = tasks_.get_next_time();
  const Clock::time_point now = Clock::now();
  if (task_time > now + kMaxWaitError) return handle_events(std::min(deadline, task_time - kMaxWaitError));
  std::this_thread::sleep_until(std::min(task_time, now + batch_interval_));
  handle_events({});
}

bool Dispatcher::admit_new_requests() {
  new_requests_.clear();
  const bool is_stop_requested = pool_.take_new_requests(new_requests_);
  const Clock::time_point now = Clock::now();
  for (const Request* request : new_requests_) prefetch_object(request);
  for (Request* request : new_requests_) tracker_.admit_request(*request, now);
  return !is_stop_requested;
}

void Dispatcher::handle_events(Clock::time_point deadline) {
  void* tag = nullptr;
  bool is_ok = false;
  std::optional<Clock::time_point> end_time;
  has_unhandled_events_ = false;
  for (size_t empty_poll_count = 0; empty_poll_count < empty_poll_limit_;) {
    if (queue_.AsyncNext(&tag, &is_ok, convert_deadline(deadline)) != grpc::CompletionQueue::GOT_EVENT) {
      ++empty_poll_count;
      continue;
    }
    empty_poll_count = 0;
    if (!end_time) end_time = Clock::now() + kMaxEventHandlingTime;
    // The polling continues after a wakeup. Otherwise a stream of wakeups would keep it from reading the
    // socket.
    if (tag == &wake_alarm_) {
      is_wake_pending_ = false;
    } else {
      Stream::handle_event(tag, is_ok);
    }
    has_unhandled_events_ = Clock::now() >= *end_time;
    if (has_unhandled_events_) return;
    deadline = {};
  }
}

void Dispatcher::shut_down() {
  // Callbacks may submit more requests.
  remaining_submission_count_ = tracker_.get_active_count() + kShutdownSubmissionCount;
  do {
    tracker_.end_all_requests();
    pool_.release_requests(tracker_.get_ended_requests());
    admit_new_requests();
  } while (!new_requests_.empty());

  EndpointSet& endpoints = tracker_.get_endpoints();
  endpoints.cancel_streams();
  while (!endpoints.destroy_ended_streams() || is_wake_pending_) {
    handle_events(Clock::now() + std::chrono::seconds(1));
  }
  queue_.Shutdown();
  handle_events({});
}

}  // namespace tideline::client
