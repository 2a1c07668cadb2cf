#pragma once

#include <algorithm>
#include <cstdint>

#include "sim/runtime/environment.h"

namespace tideline::sim {

// The monotonic clock and the wall clock of one node. Neither agrees with those of other nodes.
class NodeClock {
 public:
  explicit NodeClock(Environment& environment) : environment_(environment) { reset_monotonic_time(); }

  Time get_time() const {
    return base_time_ + (environment_.get_time() - base_global_time_) * rate_percent_ / 100;
  }
  // Like ElapsedClock, it starts with the process, and no error of the other clocks affects it.
  Duration get_elapsed_time() const { return environment_.get_time() - start_global_time_; }
  Duration get_true_wall_clock() const {
    return environment_.get_time().time_since_epoch() + kInitialWallClock;
  }
  uint64_t get_wall_clock() const { return (get_true_wall_clock() + wall_clock_offset_).count(); }
  // Returns the most that the wall clock has ever been ahead.
  Duration get_max_wall_clock_offset() const { return max_wall_clock_offset_; }
  // Returns the total time that the monotonic clock has gained while its rate was above 100%.
  Duration get_monotonic_gain() const {
    return past_gain_ +
           (environment_.get_time() - base_global_time_) * std::max(rate_percent_ - 100, 0) / 100;
  }
  // Returns the simulated time until get_time() reaches `deadline`, at least 1 us and at most one hour.
  Duration get_delay_until(Time deadline) const {
    const Time now = get_time();
    const Duration remaining = std::clamp(deadline, now, now + std::chrono::hours(1)) - now;
    return remaining * 100 / rate_percent_ + Duration(1);
  }

  // Gives the monotonic clock an arbitrary value, as a reboot does.
  void reset_monotonic_time() {
    past_gain_ = get_monotonic_gain();
    base_time_ = Time(environment_.random.draw_duration(std::chrono::seconds(1), std::chrono::hours(100)));
    start_global_time_ = base_global_time_ = environment_.get_time();
  }
  void set_rate_percent(int rate_percent) {
    past_gain_ = get_monotonic_gain();
    base_time_ = get_time();
    base_global_time_ = environment_.get_time();
    rate_percent_ = rate_percent;
  }
  void set_wall_clock_offset(Duration offset) {
    wall_clock_offset_ = offset;
    max_wall_clock_offset_ = std::max(max_wall_clock_offset_, offset);
  }

 private:
  static constexpr std::chrono::seconds kInitialWallClock{1'800'000'000};

  Environment& environment_;
  Time base_time_;
  Time base_global_time_;
  Time start_global_time_;
  int rate_percent_ = 100;
  Duration past_gain_{0};
  Duration wall_clock_offset_{0};
  Duration max_wall_clock_offset_{0};
};

}  // namespace tideline::sim
