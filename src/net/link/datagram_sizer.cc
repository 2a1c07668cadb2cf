#include "net/link/datagram_sizer.h"

#include <algorithm>

namespace tideline::net {
namespace {

using namespace std::chrono_literals;

// Random loss rarely takes this many probes in a row.
constexpr int kMaxProbeCount = 8;
// At the full size: the interval between probes, and what a report may take beyond two round trips.
constexpr Duration kConfirmationInterval = 50ms;
constexpr Duration kReportAllowance = 100ms;
// At the base size: the interval between the first kMaxProbeCount probes, and between later ones.
constexpr Duration kFastSearchInterval = 300ms;
constexpr Duration kSlowSearchInterval = 10s;

}  // namespace

void DatagramSizer::record_datagram(size_t size, Time now) {
  if (size <= kBaseDatagramBytes) return;
  if (unconfirmed_size_ == 0) timer_start_ = now;
  unconfirmed_size_ = std::max(unconfirmed_size_, size);
}

void DatagramSizer::apply_report(size_t largest_size) {
  has_report_since_probe_ = true;
  if (largest_size == max_size_) size_ = max_size_;
  if (size_ < max_size_ || largest_size < unconfirmed_size_) return;
  unconfirmed_size_ = 0;
  probe_count_ = 0;
}

Time DatagramSizer::get_timer_deadline(Duration round_trip) const {
  if (size_ < max_size_) {
    if (!has_report_since_probe_) return Time::max();
    return timer_start_ + (probe_count_ < kMaxProbeCount ? kFastSearchInterval : kSlowSearchInterval);
  }
  if (unconfirmed_size_ == 0) return Time::max();
  const bool is_between_probes = probe_count_ > 0 && probe_count_ < kMaxProbeCount;
  return timer_start_ + (is_between_probes ? kConfirmationInterval : 2 * round_trip + kReportAllowance);
}

bool DatagramSizer::run_timer(Time now) {
  timer_start_ = now;
  has_report_since_probe_ = false;
  if (size_ == max_size_ && probe_count_ == kMaxProbeCount) {
    size_ = kBaseDatagramBytes;
    unconfirmed_size_ = 0;
    probe_count_ = 0;
    return false;
  }
  probe_count_ = std::min(probe_count_ + 1, kMaxProbeCount);
  return true;
}

}  // namespace tideline::net
