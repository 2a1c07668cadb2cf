#include "server/runtime/worker_pool.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "base/affinity.h"
#include "base/clock.h"
#include "server/runtime/named_thread.h"
#include "server/runtime/process_allocator.h"

namespace tideline {
namespace {

// Every wake_worker checks for a long iteration on a shared thread. In case none comes, a thread without
// workers checks this often.
constexpr Duration kStallCheckInterval = std::chrono::milliseconds(20);
// Time::max() would overflow the clock's nanoseconds.
constexpr Duration kMaxWait = std::chrono::seconds(1);

}  // namespace

WorkerPool::WorkerPool(size_t worker_count, TickClock& tick_clock, PooledWorkers& workers)
    : tick_clock_(tick_clock),
      workers_(workers),
      cores_(get_allowed_cores()),
      assignment_(worker_count, cores_.size(), read_monotonic_clock()),
      worker_states_(worker_count),
      threads_(worker_count) {}

void WorkerPool::start_threads() {
  for (size_t index = 0; index < threads_.size(); ++index)
    threads_[index].thread =
        start_named_thread(fmt::format("worker-{}", index), [=, this] { run_loop(index); });
}

void WorkerPool::stop_threads() {
  Lock lock(mutex_);
  should_stop_ = true;
  for (size_t index = 0; index < threads_.size(); ++index) signal_thread(index);
  lock.unlock();
  for (ThreadState& state : threads_) {
    if (state.thread.joinable()) state.thread.join();
  }
}

void WorkerPool::wake_worker(size_t worker_index) {
  Lock lock(mutex_);
  const Time now = read_monotonic_clock();
  update_assignment(now);
  worker_states_[worker_index].has_input = true;
  // The worker may be waiting behind a long iteration.
  for (size_t index = assignment_.get_load_thread_count(); index < assignment_.get_thread_count(); ++index) {
    if (assignment_.can_run(index, worker_index) && !threads_[index].is_signaled) signal_thread(index);
  }
  ThreadState& thread = threads_[assignment_.get_thread(worker_index)];
  if (std::exchange(thread.is_signaled, true)) return;
  thread.signal_time = now;
  lock.unlock();
  thread.condition.notify_one();
}

void WorkerPool::run_loop(size_t thread_index) {
  prefer_huge_pages();
  IterationPacer pacer;
  size_t bound_thread_count = 0;
  bool has_backlog = false;
  // The time since the last iteration in which the thread was neither asleep by choice nor in an iteration.
  Duration overhead{0};
  for (bool is_last_round = false; !is_last_round;) {
    std::optional<Time> tick;
    Time wakeup_time = read_monotonic_clock();
    if (!has_backlog && wakeup_time < pacer.get_next_start()) {
      const TickClock::Tick next_tick = tick_clock_.join_next_tick(wakeup_time);
      tick = next_tick.time;
      wakeup_time = next_tick.wakeup_time;
      std::this_thread::sleep_until(wakeup_time);
    }
    const Duration period = tick_clock_.get_period();
    // The transport's thread reads the socket for a thread that is woken by each input.
    const std::optional<Time> input_time = tick ? std::nullopt : wait_for_input(thread_index, period);
    if (!input_time) poll_socket(tick.has_value());
    Lock lock(mutex_);
    const Time start = read_monotonic_clock();
    update_assignment(start);
    threads_[thread_index].is_signaled = false;
    is_last_round = should_stop_;
    if (const size_t thread_count = assignment_.get_load_thread_count();
        std::exchange(bound_thread_count, thread_count) != thread_count) {
      lock.unlock();
      // Otherwise the kernel may queue two busy threads on one core while another is idle.
      const std::vector<int> subset = select_core_subset(cores_, thread_index, thread_count);
      set_allowed_cores(subset.empty() || thread_index >= thread_count ? cores_ : subset);
      lock.lock();
    }
    const bool has_run = run_workers({thread_index, start, tick.value_or(start - period)}, lock);
    has_backlog = get_first_deadline(thread_index, period) == Time::min();
    lock.unlock();
    overhead += start - input_time.value_or(wakeup_time);
    if (has_run || tick) overhead = flush_outputs(tick, start, overhead);
    if (has_run) pacer.record_iteration(start, period);
  }
}

std::optional<Time> WorkerPool::wait_for_input(size_t thread_index, Duration period) {
  Lock lock(mutex_);
  const bool checks_stalls =
      thread_index <= assignment_.get_thread_count() && !assignment_.has_workers(thread_index);
  const Time now = read_monotonic_clock();
  const Time deadline = std::min(now + (checks_stalls ? kStallCheckInterval : kMaxWait),
                                 get_first_deadline(thread_index, period));
  ThreadState& thread = threads_[thread_index];
  if (deadline <= now || thread.is_signaled) return std::nullopt;
  if (++idle_thread_count_ == threads_.size()) {
    lock.unlock();
    workers_.resume_polling();
    lock.lock();
  }
  thread.condition.wait_until(lock, deadline, [&] { return thread.is_signaled; });
  --idle_thread_count_;
  return thread.is_signaled ? std::min(thread.signal_time, deadline) : deadline;
}

void WorkerPool::poll_socket(bool is_in_tick) {
  if (const std::optional<Time> suspension_end =
          tick_clock_.try_start_poll(is_in_tick, read_monotonic_clock()))
    workers_.poll_socket(*suspension_end);
}

Time WorkerPool::get_first_deadline(size_t thread_index, Duration period) const {
  Time first_deadline = Time::max();
  for (size_t index = 0; index < worker_states_.size(); ++index) {
    if (!assignment_.can_run(thread_index, index)) continue;
    const WorkerState& state = worker_states_[index];
    Time deadline = state.has_input ? std::min(state.deadline, state.start) : state.deadline;
    if (assignment_.get_thread(index) != thread_index) deadline = std::max(deadline, state.start + period);
    first_deadline = std::min(first_deadline, deadline);
  }
  return first_deadline;
}

std::optional<size_t> WorkerPool::select_worker(const Round& round, Time now) const {
  std::optional<size_t> selected_index;
  std::pair<bool, Duration> highest_priority;
  for (size_t index = 0; index < worker_states_.size(); ++index) {
    const WorkerState& state = worker_states_[index];
    if (!assignment_.can_run(round.thread_index, index) || (!state.has_input && now < state.deadline))
      continue;
    const bool is_own = assignment_.get_thread(index) == round.thread_index;
    if (state.start >= (is_own ? round.start : round.takeover_time)) continue;
    // The longest goes first, so that other threads can take over the rest.
    if (const std::pair priority(is_own, state.duration); !selected_index || priority > highest_priority) {
      selected_index = index;
      highest_priority = priority;
    }
  }
  return selected_index;
}

bool WorkerPool::run_workers(const Round& round, Lock& lock) {
  bool has_run = false;
  for (Time now = round.start; const std::optional<size_t> index = select_worker(round, now);) {
    WorkerState& state = worker_states_[*index];
    state.has_input = false;
    state.start = now;
    started_worker_count_ += !std::exchange(state.has_started, true);
    assignment_.begin_iteration(round.thread_index, *index, now);
    lock.unlock();
    const Time deadline = workers_.run_iteration(*index);
    lock.lock();
    now = read_monotonic_clock();
    state.deadline = deadline;
    state.duration = now - state.start;
    assignment_.end_iteration(*index, now);
    // The worker's new thread has skipped it meanwhile.
    if (const size_t owner = assignment_.get_thread(*index); owner != round.thread_index)
      signal_thread(owner);
    has_run = true;
  }
  return has_run;
}

void WorkerPool::update_assignment(Time now) {
  if (started_worker_count_ < worker_states_.size() || !assignment_.update_assignment(now)) return;
  // The first inactive thread now checks for stalls.
  const size_t thread_count = std::min(assignment_.get_thread_count() + 1, threads_.size());
  for (size_t index = 0; index < thread_count; ++index) signal_thread(index);
}

void WorkerPool::signal_thread(size_t thread_index) {
  if (!std::exchange(threads_[thread_index].is_signaled, true))
    threads_[thread_index].signal_time = read_monotonic_clock();
  threads_[thread_index].condition.notify_one();
}

Duration WorkerPool::flush_outputs(std::optional<Time> tick, Time start, Duration overhead) {
  const Time end = read_monotonic_clock();
  const TickClock::Flush flush = tick_clock_.finish_iteration(tick, start, end, overhead);
  if (flush.is_due) workers_.flush_log(flush.next_deadline);
  workers_.flush_packets(flush.is_due);
  return read_monotonic_clock() - end;
}

}  // namespace tideline
