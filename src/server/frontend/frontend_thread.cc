#include "server/frontend/frontend_thread.h"

#include <fmt/core.h>

#include "base/scheduling.h"
#include "rpc/empty_polls.h"
#include "server/frontend/health.h"
#include "server/frontend/stream_call.h"
#include "server/frontend/unary_call.h"
#include "server/runtime/named_thread.h"
#include "server/runtime/process_allocator.h"

namespace tideline {
namespace {

// Every call is flushed this often, which runs its timeouts.
constexpr Duration kTickInterval = std::chrono::milliseconds(100);
// gRPC polls the sockets only while the queue is empty, and a stream with buffered messages keeps refilling
// it. So while events stay unhandled, streams start no read in every second interval of this length.
constexpr Duration kReadDeferralInterval = std::chrono::milliseconds(10);

gpr_timespec get_past_deadline() { return gpr_inf_past(GPR_CLOCK_MONOTONIC); }

}  // namespace

FrontendThread::FrontendThread(NodeRuntime& runtime, FrontendServices& services, uint16_t index,
                               grpc::ServerCompletionQueue& queue, FrontendStatistics& statistics)
    : environment_{.runtime = runtime,
                   .limits = runtime.get_options().limits,
                   .services = services,
                   .queue = queue,
                   .statistics = statistics,
                   .dispatcher =
                       Dispatcher(runtime, index, statistics, services.monitor->get_load_recorder()),
                   .unary_window =
                       SendWindow(get_frontend_share(runtime, runtime.get_options().limits.unary_in_flight))},
      answer_queue_(runtime.get_answer_queue(index)) {
  accept_stream_calls(environment_);
  accept_unary_calls(environment_);
  accept_health_watches(environment_);
  thread_ = start_named_thread(fmt::format("frontend-{}", index), [this] { run_loop(); });
}

FrontendThread::~FrontendThread() {
  should_stop_ = true;
  answer_queue_.push_batch({});
  thread_.join();
}

void FrontendThread::run_loop() {
  set_time_slice(kIoTimeSlice);
  prefer_huge_pages();
  TickClock& tick_clock = environment_.runtime.get_tick_clock();
  IterationPacer pacer;
  while (!should_stop_ || !environment_.calls.empty() || is_alarm_pending_) {
    const bool has_backlog = has_unhandled_events_ || !environment_.active_calls.empty();
    const Time now = read_monotonic_clock();
    const bool is_paced = !has_backlog && now < pacer.get_next_start();
    if (is_paced) {
      std::this_thread::sleep_until(tick_clock.get_next_input_time(now));
    } else if (!has_backlog) {
      wait_for_input();
    }
    const Time start = environment_.now = read_monotonic_clock();
    environment_.timeout_time = environment_.limits.read_timeout_clock();
    const bool has_events = poll_events();
    // Sends go first, so that the workers can start on them while this thread writes answers.
    environment_.dispatcher.submit_batches();
    const bool has_answers = environment_.dispatcher.deliver_answers(environment_.now);
    flush_calls();
    environment_.dispatcher.submit_batches();
    if (has_events || has_answers || !is_paced) pacer.record_iteration(start, tick_clock.get_period());
  }
}

void FrontendThread::wait_for_input() {
  const bool is_armed = !is_alarm_pending_ && answer_queue_.arm_wakeup([this] {
    wakeup_alarm_.Set(&environment_.queue, get_past_deadline(), &wakeup_alarm_);
  });
  if (!is_armed && !is_alarm_pending_) return;
  void* tag = nullptr;
  bool is_ok = false;
  const Duration timeout = std::min<Duration>(
      kTickInterval, environment_.dispatcher.get_next_resend_time() - read_monotonic_clock());
  const auto result =
      environment_.queue.AsyncNext(&tag, &is_ok, gpr_time_from_micros(timeout.count(), GPR_TIMESPAN));
  environment_.timeout_time = environment_.limits.read_timeout_clock();
  if (is_armed) is_alarm_pending_ = answer_queue_.disarm_wakeup();
  if (result == grpc::CompletionQueue::GOT_EVENT) handle_event(tag, is_ok);
}

bool FrontendThread::poll_events() {
  const Time deadline = environment_.now + 2 * environment_.limits.min_tick_period;
  bool has_events = false;
  has_unhandled_events_ = false;
  const NodeMonitor& monitor = *environment_.services.monitor;
  const size_t empty_poll_limit =
      rpc::compute_empty_poll_limit(monitor.get_connections().open_count, monitor.get_frontends().size());
  for (size_t empty_poll_count = 0; empty_poll_count < empty_poll_limit;) {
    void* tag = nullptr;
    bool is_ok = false;
    if (environment_.queue.AsyncNext(&tag, &is_ok, get_past_deadline()) != grpc::CompletionQueue::GOT_EVENT) {
      ++empty_poll_count;
      continue;
    }
    handle_event(tag, is_ok);
    has_events = true;
    empty_poll_count = 0;
    has_unhandled_events_ = environment_.now >= deadline;
    if (has_unhandled_events_) break;
  }
  if (!has_unhandled_events_) last_complete_poll_time_ = environment_.now;
  environment_.defers_reads = (environment_.now - last_complete_poll_time_) / kReadDeferralInterval % 2 == 1;
  return has_events;
}

void FrontendThread::handle_event(void* tag, bool is_ok) {
  environment_.now = read_monotonic_clock();
  if (tag == &wakeup_alarm_) {
    is_alarm_pending_ = false;
    return;
  }
  const auto [call, event] = *static_cast<CallTag*>(tag);
  call->complete_operation(event, is_ok);
}

void FrontendThread::flush_calls() {
  const NodeState state = environment_.runtime.get_state();
  if (environment_.now >= next_tick_ || state != last_state_) {
    next_tick_ = environment_.now + kTickInterval;
    last_state_ = state;
    for (const auto& [call, owner] : environment_.calls) call->schedule_flush();
  }
  flushed_calls_.swap(environment_.active_calls);
  for (Call* call : flushed_calls_) {
    if (!call->flush_operations()) environment_.calls.erase(call);
  }
  flushed_calls_.clear();
}

}  // namespace tideline
