#include "net/link/uplink_pacer.h"

#include <algorithm>

namespace tideline::net {
namespace {

using namespace std::chrono_literals;

constexpr Duration kIntervalDuration = 100ms;
// An interval is congested if it loses this many bytes more than twice the base ratio explains.
constexpr double kMinExcessLostBytes = 4 << 10;
constexpr double kBaseLossWeight = 0.1;
constexpr double kReductionFactor = 0.6;
// Per interval in which the backlogs use the limit. Each overflow delays transactions, so they are seconds
// apart.
constexpr double kGrowthFactor = 1.01;
constexpr double kUsedLimitRatio = 0.8;
// The backlogs always get this rate, and this part of the live traffic's, so that a follower catches up.
constexpr double kMinBytesPerSecond = 1e6;
constexpr double kMinLiveRatio = 0.75;
constexpr Duration kLimitLifetime = 10min;
// The reports of a backlog's time arrive within this duration.
constexpr Duration kMaxReportDelay = 1s;
constexpr Duration kBurstDuration = 2ms;

}  // namespace

Time UplinkPacer::record_backlog_bytes(size_t size, Time now) {
  backlog_bytes_ += static_cast<double>(size);
  last_backlog_time_ = now;
  if (!limit_) return Time::min();
  const std::chrono::nanoseconds duration(static_cast<int64_t>(static_cast<double>(size) / *limit_ * 1e9));
  drain_time_ = std::max<decltype(drain_time_)>(drain_time_, now - kBurstDuration) + duration;
  return std::chrono::ceil<Duration>(drain_time_);
}

void UplinkPacer::record_delivery(double sent_bytes, double lost_bytes, Time send_time, Time now) {
  // Datagrams from before the last reduction do not show its effect.
  if (send_time - kIntervalDuration >= reduction_time_) {
    reported_bytes_ += sent_bytes;
    lost_bytes_ += lost_bytes;
  }
  if (now - interval_start_ < kIntervalDuration) return;
  finish_interval(now);
  interval_start_ = now;
  backlog_bytes_ = live_bytes_ = reported_bytes_ = lost_bytes_ = 0;
}

void UplinkPacer::finish_interval(Time now) {
  if (reduction_time_ < now - kLimitLifetime) limit_.reset();
  if (reported_bytes_ == 0) return;
  const double seconds = convert_to_seconds(now - interval_start_);
  const double backlog_rate = backlog_bytes_ / seconds;
  const double min_rate = std::max(kMinBytesPerSecond, kMinLiveRatio * live_bytes_ / seconds);
  const double loss_ratio = std::max(lost_bytes_, 0.0) / reported_bytes_;
  const bool is_congested = lost_bytes_ >= 2 * base_loss_ratio_ * reported_bytes_ + kMinExcessLostBytes;
  if (last_backlog_time_ < now - kMaxReportDelay) {
    base_loss_ratio_ += (loss_ratio - base_loss_ratio_) * kBaseLossWeight;
  } else if (!is_congested) {
    if (limit_ && backlog_rate > kUsedLimitRatio * *limit_) *limit_ *= kGrowthFactor;
  } else if (kUsedLimitRatio * backlog_rate > min_rate) {
    limit_ = std::max(kReductionFactor * backlog_rate, min_rate);
    reduction_time_ = now;
  } else if (limit_ && kUsedLimitRatio * *limit_ <= min_rate) {
    // Loss that outlasts the lowest limit has another cause.
    base_loss_ratio_ = loss_ratio;
    limit_.reset();
  }
}

}  // namespace tideline::net
