#include "net/link/reorder_window.h"

#include <algorithm>

namespace tideline::net {
namespace {

using namespace std::chrono_literals;

// Well below the peer timeout, which waits for a report of a new datagram.
constexpr Duration kMaxDuration = 1s;
constexpr Duration kMinDuration = 1ms;
constexpr Duration kDecayInterval = 2s;
// The sender takes the ignored datagrams for random loss, which does not lower its rate.
constexpr uint64_t kIgnoredPercent = 15;
constexpr uint64_t kMinIgnoredCount = 2;

constexpr Duration add_margin(Duration duration) { return std::min(duration * 5 / 4, kMaxDuration); }

// The longest delay in each bucket of the histogram.
constexpr auto kBucketBounds = [] {
  std::array<Duration, ReorderWindow::kBucketCount> bounds{kMinDuration};
  for (size_t index = 1; index < bounds.size(); ++index) bounds[index] = add_margin(bounds[index - 1]);
  return bounds;
}();
static_assert(kBucketBounds.back() == kMaxDuration);

}  // namespace

void ReorderWindow::record_gap(uint64_t first, uint64_t last, Time now) {
  for (; !gaps_.empty() && gaps_.begin()->second.time < now - kMaxDuration; gaps_.erase(gaps_.begin()))
    ++counts_.lost_gap_count;
  gaps_.emplace_hint(gaps_.end(), last, Gap{first, now});
}

bool ReorderWindow::record_late_arrival(uint64_t number, Time now) {
  const auto entry = gaps_.lower_bound(number);
  if (entry == gaps_.end() || entry->second.first > number) return false;
  const Gap gap = entry->second;
  if (gap.first < number) gaps_.emplace_hint(entry, number - 1, gap);
  entry->second.first = number + 1;
  if (entry->first == number) gaps_.erase(entry);

  const Duration delay = std::min(now - gap.time, kMaxDuration);
  ++counts_.late_counts[std::ranges::lower_bound(kBucketBounds, delay) - kBucketBounds.begin()];
  duration_ = std::max(duration_, compute_required_duration());
  return true;
}

Duration ReorderWindow::compute_required_duration() const {
  const uint64_t ignored_count =
      kMinIgnoredCount + counts_.datagram_count * kIgnoredPercent / 100 + counts_.lost_gap_count;
  uint64_t later_count = 0;
  for (size_t index = kBucketCount; index-- > 0;) {
    later_count += counts_.late_counts[index];
    if (later_count > ignored_count) return add_margin(kBucketBounds[index]);
  }
  return Duration(0);
}

void ReorderWindow::apply_decay(Time now) {
  if (now < next_decay_time_) return;
  next_decay_time_ = now + kDecayInterval;
  duration_ = std::max(compute_required_duration(), duration_ / 2 - kMinDuration);
  counts_ = {};
}

}  // namespace tideline::net
