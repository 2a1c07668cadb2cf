#include "net/link/receive_history.h"

#include <algorithm>

namespace tideline::net {
namespace {

constexpr size_t kMaxRangeCount = 128;
// Keeps a report within the smallest datagram.
constexpr size_t kMaxEncodedRangeBytes = 600;
// A burst counts as at most this many losses, since the estimate is for independent losses.
constexpr uint64_t kMaxLossesPerGap = 3;
// A longer gap is an outage or an overflow, which parity does not repair, so it does not count.
constexpr uint64_t kMaxCountedGap = 64;

}  // namespace

bool ReceiveHistory::record_arrival(uint64_t number, size_t size, Time now) {
  if (number > highest_number_) {
    const uint64_t gap = number - highest_number_ - 1;
    if (gap <= kMaxCountedGap) loss_count_ += std::min(gap, kMaxLossesPerGap);
    highest_number_ = number;
    highest_arrival_time_ = now;
  } else if (const auto range = std::ranges::lower_bound(ranges_, number, {}, &Range::last);
             range != ranges_.end() && range->first <= number) {
    return false;
  }
  received_bytes_ += size;
  return true;
}

void ReceiveHistory::record_acceptance(uint64_t number) {
  if (!ranges_.empty() && ranges_.back().last + 1 == number) {
    ranges_.back().last = number;
    return;
  }
  auto range = std::ranges::lower_bound(ranges_, number, {}, &Range::last);
  if (range != ranges_.end() && range->first <= number) return;
  if (range != ranges_.end() && range->first == number + 1) {
    range->first = number;
  } else {
    range = ranges_.insert(range, {number, number});
  }
  if (range != ranges_.begin() && std::prev(range)->last + 1 == number) {
    std::prev(range)->last = range->last;
    ranges_.erase(range);
  }
  if (ranges_.size() > kMaxRangeCount) ranges_.pop_front();
}

void ReceiveHistory::forget_numbers_below(uint64_t number) {
  while (ranges_.size() > 1 && ranges_.front().last < number) ranges_.pop_front();
}

void ReceiveHistory::fill_report(Report& report, Time now) const {
  report.highest_number = highest_number_;
  report.delay_us = std::min<int64_t>((now - highest_arrival_time_).count(), UINT32_MAX);
  report.arrival_time_us = static_cast<uint32_t>(highest_arrival_time_.time_since_epoch().count());
  report.received_bytes = received_bytes_;
  report.loss_count = loss_count_;
  uint64_t next_number = highest_number_;
  size_t encoded_size = 0;
  for (auto range = ranges_.rbegin(); range != ranges_.rend() && encoded_size < kMaxEncodedRangeBytes;
       ++range) {
    report.ranges.push_back({next_number - range->last, range->last - range->first + 1});
    encoded_size += get_encoded_size(report.ranges.back());
    next_number = range->first - 1;
  }
}

}  // namespace tideline::net
