#include "net/link/receive_history.h"

#include <algorithm>

namespace tideline::net {
namespace {

constexpr size_t kMaxRangeCount = 128;
// The datagrams within the reorder window form many short ranges.
constexpr size_t kMaxReorderedRangeCount = 4096;
// Keeps a report within the smallest datagram.
constexpr size_t kMaxEncodedRangeBytes = 600;
// A burst counts as at most this many losses, since the estimate is for independent losses.
constexpr uint64_t kMaxLossesPerGap = 3;
// A longer gap is an outage or an overflow, which parity does not repair, so it does not count.
constexpr uint64_t kMaxCountedGap = 64;

}  // namespace

bool ReceiveHistory::record_arrival(uint64_t number, size_t size, Time now) {
  reorder_window_.count_datagram();
  if (number <= highest_number_) {
    const auto range = std::ranges::lower_bound(ranges_, number, {}, &Range::last);
    const bool is_accepted = range != ranges_.end() && range->first <= number;
    // The path has also delivered a datagram that parity recovered before its arrival.
    if (reorder_window_.record_late_arrival(number, now) || !is_accepted) count_late_arrival(number, size);
    return !is_accepted;
  }
  const Arrival arrival{number, now, size, number - highest_number_ - 1};
  if (arrival.missing_count > 0) reorder_window_.record_gap(highest_number_ + 1, number - 1, now);
  highest_number_ = number;
  if (unsettled_arrivals_.empty() && reorder_window_.get_duration() == Duration(0)) {
    count_arrival(arrival);
  } else {
    unsettled_arrivals_.push_back(arrival);
    count_settled_arrivals(now);
  }
  return true;
}

void ReceiveHistory::count_late_arrival(uint64_t number, size_t size) {
  if (number <= settled_number_) {
    received_bytes_ += size;
    return;
  }
  Arrival& successor = *std::ranges::lower_bound(unsettled_arrivals_, number, {}, &Arrival::number);
  successor.byte_count += size;
  if (successor.missing_count > 0) --successor.missing_count;
}

void ReceiveHistory::count_arrival(const Arrival& arrival) {
  if (arrival.missing_count <= kMaxCountedGap)
    loss_count_ += std::min(arrival.missing_count, kMaxLossesPerGap);
  received_bytes_ += arrival.byte_count;
  settled_number_ = arrival.number;
  settled_arrival_time_ = arrival.time;
}

void ReceiveHistory::count_settled_arrivals(Time now) {
  reorder_window_.apply_decay(now);
  const Time settled_time = now - reorder_window_.get_duration();
  while (!unsettled_arrivals_.empty() && unsettled_arrivals_.front().time <= settled_time) {
    count_arrival(unsettled_arrivals_.front());
    unsettled_arrivals_.pop_front();
  }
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
  const size_t max_range_count = unsettled_arrivals_.empty() ? kMaxRangeCount : kMaxReorderedRangeCount;
  while (ranges_.size() > max_range_count) ranges_.pop_front();
}

void ReceiveHistory::forget_numbers_below(uint64_t number) {
  while (ranges_.size() > 1 && ranges_.front().last < number) ranges_.pop_front();
}

void ReceiveHistory::fill_report(Report& report, Time now) {
  count_settled_arrivals(now);
  report.highest_number = settled_number_;
  report.delay_us = std::min<int64_t>((now - settled_arrival_time_).count(), UINT32_MAX);
  report.arrival_time_us = static_cast<uint32_t>(settled_arrival_time_.time_since_epoch().count());
  report.received_bytes = received_bytes_;
  report.loss_count = loss_count_;
  uint64_t next_number = settled_number_;
  size_t encoded_size = 0;
  for (auto range = ranges_.rbegin(); range != ranges_.rend() && encoded_size < kMaxEncodedRangeBytes;
       ++range) {
    if (range->first > settled_number_) continue;
    const uint64_t last_number = std::min(range->last, settled_number_);
    report.ranges.push_back({next_number - last_number, last_number - range->first + 1});
    encoded_size += get_encoded_size(report.ranges.back());
    next_number = range->first - 1;
  }
}

}  // namespace tideline::net
