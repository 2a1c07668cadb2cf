#include "net/link/reorder_window.h"

#include <algorithm>

namespace tideline::net {
namespace {

using namespace std::chrono_literals;

// Well below the peer timeout, which waits for a report of a new datagram.
constexpr Duration kMaxDuration = 1s;
constexpr Duration kMinGrowthStep = 1ms;
constexpr Duration kDecayInterval = 2s;

Duration add_margin(Duration duration) { return duration * 5 / 4; }

}  // namespace

void ReorderWindow::record_gap(uint64_t first, uint64_t last, Time now) {
  while (!gaps_.empty() && gaps_.begin()->second.time < now - kMaxDuration) gaps_.erase(gaps_.begin());
  gaps_.emplace_hint(gaps_.end(), last, Gap{first, now});
}

bool ReorderWindow::record_late_arrival(uint64_t number, Time now) {
  const auto entry = gaps_.lower_bound(number);
  if (entry == gaps_.end() || entry->second.first > number) return false;
  const Gap gap = entry->second;
  if (gap.first < number) gaps_.emplace_hint(entry, number - 1, gap);
  entry->second.first = number + 1;
  if (entry->first == number) gaps_.erase(entry);

  const Duration required_duration = std::min(add_margin(now - gap.time), kMaxDuration);
  required_duration_ = std::max(required_duration_, required_duration);
  duration_ = std::max(duration_, std::min(required_duration, add_margin(duration_) + kMinGrowthStep));
  return true;
}

void ReorderWindow::apply_decay(Time now) {
  if (now < next_decay_time_) return;
  next_decay_time_ = now + kDecayInterval;
  duration_ = std::min(duration_, std::max(required_duration_, duration_ / 2 - kMinGrowthStep));
  required_duration_ = Duration(0);
}

}  // namespace tideline::net
