// Chooses how long the thread of a loaded client sleeps before it polls and sends again.
//
// A wake-up with its system calls costs as much as ten or twenty requests, so two rules lengthen the pause. A
// busy node reads a stream and writes its answers once per tick, so the thread sleeps through most of the
// tick that follows an answer. And while it has to wait for a core, it collects larger batches.
// journal/decisions/client-cpu.md has the measurements. Not thread-safe.
#pragma once

#include <algorithm>
#include <utility>

#include "client/clock.h"

namespace tideline::client {

class PollSchedule {
 public:
  explicit PollSchedule(Clock::duration batch_interval)
      : batch_interval_(batch_interval), max_pause_(std::min(4 * batch_interval, kMaxPause)) {}

  // The thread has been busy from `wake_time` until `now`, and has sent `request_count` requests.
  Clock::time_point plan_poll(Clock::time_point wake_time, size_t request_count, Clock::time_point now) {
    const Clock::duration batch_time =
        std::min(now - send_time_, 2 * kMaxPause) * kEfficientBatchSize / std::max<size_t>(request_count, 1);
    send_time_ = now;
    // A thread with little work can afford shorter pauses.
    const Clock::duration pause = std::clamp(2 * (now - wake_time), batch_interval_ / 2, batch_interval_);
    const Clock::duration contended_pause = std::min({kDelayFactor * wake_delay_, batch_time, max_pause_});
    // answer_period_ includes the wait for a core, which would otherwise lengthen each next pause.
    const Clock::duration tick_pause = std::min(answer_period_ * 2 / 3 - wake_delay_, max_pause_);
    poll_time_ = std::max(now + std::max(pause, contended_pause), answer_time_ + tick_pause);
    return poll_time_;
  }

  // The planned poll began at `wake_time`.
  void record_poll(Clock::time_point wake_time, bool has_answers) {
    const Clock::duration delay = std::clamp(wake_time - poll_time_ - kIdleWakeDelay, {}, kMaxPause);
    wake_delay_ += (delay - wake_delay_) / 64;
    if (!has_answers) return;
    const Clock::duration interval = wake_time - std::exchange(answer_time_, wake_time);
    // An overestimate costs latency, so the estimate falls fast and rises slowly. A longer gap is no tick.
    if (interval < answer_period_) {
      answer_period_ = (answer_period_ + interval) / 2;
    } else if (interval <= 4 * kMaxPause) {
      answer_period_ += (interval - answer_period_) / 16;
    }
  }

 private:
  // Two thirds of a node's longest tick.
  static constexpr Clock::duration kMaxPause = std::chrono::microseconds(1600);
  // The timer slack of Linux, and the time to wake an idle core.
  static constexpr Clock::duration kIdleWakeDelay = std::chrono::microseconds(150);
  // The pause may be this many times the wait for a core.
  static constexpr int kDelayFactor = 16;
  // A larger batch saves little more.
  static constexpr int kEfficientBatchSize = 64;

  const Clock::duration batch_interval_;
  const Clock::duration max_pause_;
  Clock::time_point send_time_;
  Clock::time_point poll_time_;
  // The moving average of the wait for a core.
  Clock::duration wake_delay_{};
  Clock::time_point answer_time_;
  // A low estimate of the time between two polls that find answers.
  Clock::duration answer_period_{};
};

}  // namespace tideline::client
