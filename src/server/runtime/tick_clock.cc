#include "server/runtime/tick_clock.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace tideline {
namespace {

// The utilization of the workers above which the period grows, with its square.
constexpr double kMaxUtilizationAtMinPeriod = 0.4;
// The part of a period before a tick in which the other threads read their sockets.
constexpr double kInputLead = 1.0 / 3;
// The part of a period that a worker thread needs to read and route the peers' packets.
constexpr double kPollDuration = 1.0 / 10;
// The transport's thread takes the socket back when a poll is this late, as during a long iteration.
constexpr Duration kMaxPollDelay = std::chrono::milliseconds(4);
// saturation_factor_ integrates the utilization above this, with the overhead. At 90%, it takes 0.5 s to
// quadruple, so a short burst has little effect.
constexpr double kSaturatedUtilization = 0.8;
constexpr double kSaturationGain = 0.6;
// An iteration counts in the window in which it ends, so one pause of the process could be many windows.
constexpr double kMaxWindowUtilization = 1.5;
constexpr double kMaxNodeCountAtMinPeriod = 5;

Duration scale_duration(Duration duration, double factor) {
  return std::chrono::duration_cast<Duration>(duration * factor);
}

}  // namespace

TickClock::TickClock(Duration min_period, size_t core_count)
    : min_period_(min_period), core_count_(core_count), period_(min_period) {}

void TickClock::set_node_count(size_t node_count) {
  const std::lock_guard lock(mutex_);
  min_period_factor_ = std::clamp<double>(
      std::sqrt(static_cast<double>(node_count) / kMaxNodeCountAtMinPeriod), 1, kMaxPeriodFactor);
}

Duration TickClock::get_period() const {
  const std::lock_guard lock(mutex_);
  return period_;
}

Time TickClock::get_next_input_time(Time now) {
  const std::lock_guard lock(mutex_);
  advance_to(now);
  const Time input_time = next_tick_ - scale_duration(period_, kInputLead);
  return input_time > now ? input_time : input_time + period_;
}

TickClock::Tick TickClock::join_next_tick(Time now) {
  const std::lock_guard lock(mutex_);
  advance_to(now);
  return {next_tick_, next_tick_ + scale_duration(period_, waiting_count_++ == 0 ? 0 : kPollDuration)};
}

std::optional<Time> TickClock::try_start_poll(bool is_in_tick, Time now) {
  const std::lock_guard lock(mutex_);
  // A thread without spare time misses the ticks, and polls only if no other does.
  if (now < last_poll_time_ + (is_in_tick ? period_ / 2 : period_)) return std::nullopt;
  last_poll_time_ = now;
  return now + period_ + kMaxPollDelay;
}

TickClock::Flush TickClock::finish_iteration(std::optional<Time> tick, Time start, Time end,
                                             Duration overhead) {
  const std::lock_guard lock(mutex_);
  window_busy_time_ += end - start;
  window_overhead_ += overhead;
  advance_to(end);
  const bool is_in_tick = tick == current_tick_;
  if (is_in_tick ? --running_count_ > 0 : end < flush_pacer_.get_next_start()) return {};
  flush_pacer_.record_iteration(end, period_);
  const bool is_busy = is_in_tick || end < flush_pacer_.get_next_start();
  return {.is_due = true, .next_deadline = is_busy ? end + period_ * 3 / 2 : Time()};
}

void TickClock::advance_to(Time now) {
  if (now < next_tick_) return;
  update_period(now);
  // After a pause the ticks start anew, so the nodes of one machine do not share a phase.
  const bool has_missed_tick = now >= next_tick_ + period_;
  current_tick_ = has_missed_tick ? now : next_tick_;
  next_tick_ = current_tick_ + period_;
  running_count_ = std::exchange(waiting_count_, 0);
}

void TickClock::update_period(Time now) {
  const Duration window = now - window_start_;
  if (window < kUtilizationWindow) return;
  const auto core_count = static_cast<double>(core_count_);
  const auto core_time = core_count * window;
  const double load = window_busy_time_ / core_time / kMaxUtilizationAtMinPeriod;
  const double saturation =
      std::min((window_busy_time_ + window_overhead_) / core_time, kMaxWindowUtilization) -
      kSaturatedUtilization;
  saturation_factor_ = std::clamp(saturation_factor_ * (1 + kSaturationGain * saturation), 1.0,
                                  std::max(kSaturatedCoreCount / core_count, 1.0));
  // The mean with the previous period damps the feedback: a longer period lowers the utilization.
  const Duration period =
      scale_duration(min_period_, saturation_factor_ *
                                      std::clamp<double>(load * load, min_period_factor_, kMaxPeriodFactor));
  period_ = (period_ + period) / 2;
  window_start_ = now;
  window_busy_time_ = window_overhead_ = {};
}

}  // namespace tideline
