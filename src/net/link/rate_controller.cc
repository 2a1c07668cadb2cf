#include "net/link/rate_controller.h"

#include <algorithm>
#include <cmath>

namespace tideline::net {
namespace {

using namespace std::chrono_literals;

// Heavy loss without a long queue may be random, so it lowers the rate less far.
constexpr double kMinBytesPerSecond = 1e6;
constexpr double kLongQueueMinBytesPerSecond = 64e3;
constexpr Duration kMinIntervalDuration = 50ms;
constexpr uint64_t kMinIntervalBytes = 8 << 10;
// An interval is congested if the delivery rate is below this fraction of the send rate.
constexpr double kCongestedDeliveryRatio = 0.85;
constexpr int kCongestedIntervalLimit = 3;
constexpr Duration kMaxQueueDelay = 500ms;
constexpr Duration kBottleneckMemoryDuration = 4s;
// After congestion, the rate is one of these fractions of the delivery rate, so that the queue drains.
constexpr double kReductionFactor = 0.8;
constexpr double kLongQueueReductionFactor = 0.65;
constexpr Duration kLongQueueDelay = 50ms;
// The exponent of growth per second equals the seconds since the last reduction, up to this value.
constexpr Duration kGrowthRampDuration = 3s;
// Above the initial rate, the rate grows only up to this multiple of the delivery rate.
constexpr double kMaxHeadroom = 4;

constexpr double kBucketSeconds = 0.016;
constexpr double kMinBucketBytes = 16 << 10;
constexpr double kMaxBucketBytes = 2 << 20;
constexpr double kMaxRetryBytes = 64 << 10;
constexpr double kMinBulkWindowBytes = 128 << 10;
constexpr Duration kBulkWindowSlack = 30ms;

double convert_to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

}  // namespace

void RateController::add_sample(const DeliverySample& sample) {
  const Duration round_trip = std::max(sample.report_time - sample.send_time, Duration(1));
  round_trip_ = interval_start_ ? (7 * round_trip_ + round_trip) / 8 : round_trip;
  min_round_trip_ = interval_start_ ? std::min(min_round_trip_, round_trip) : round_trip;
  reported_bytes_ = sample.sent_bytes;
  reported_send_time_ = sample.send_time;
  if (interval_start_) {
    if (sample.report_time - interval_start_->report_time < kMinIntervalDuration ||
        sample.sent_bytes - interval_start_->sent_bytes < kMinIntervalBytes) {
      return;
    }
    finish_interval(*interval_start_, sample);
  }
  interval_start_ = sample;
}

void RateController::finish_interval(const DeliverySample& start, const DeliverySample& end) {
  const double report_seconds = convert_to_seconds(end.report_time - start.report_time);
  const double send_seconds = convert_to_seconds(end.send_time - start.send_time);
  const auto received_bytes = static_cast<double>(end.received_bytes - start.received_bytes);
  delivered_bytes_per_second_ = received_bytes / report_seconds;
  // Datagrams from before the last reduction do not show its effect.
  if (start.send_time < reduction_time_) return;

  const Duration queue_delay = end.report_time - end.send_time - min_round_trip_;
  const double min_received_bytes =
      kCongestedDeliveryRatio * static_cast<double>(end.sent_bytes - start.sent_bytes);
  const bool is_delivery_slow = delivered_bytes_per_second_ * send_seconds < min_received_bytes;
  // A busy processor also delivers slowly for a while, but it loses nothing and catches up by itself.
  const bool has_bottleneck = received_bytes < min_received_bytes || queue_delay > kMaxQueueDelay ||
                              end.report_time < reduction_time_ + kBottleneckMemoryDuration;
  const bool is_congested = is_delivery_slow && has_bottleneck;
  congested_interval_count_ = is_congested ? congested_interval_count_ + 1 : 0;
  if (congested_interval_count_ == kCongestedIntervalLimit) {
    const bool is_queue_long = queue_delay > kLongQueueDelay;
    const double rate =
        is_queue_long
            ? std::max(delivered_bytes_per_second_ * kLongQueueReductionFactor, kLongQueueMinBytesPerSecond)
            : std::max(delivered_bytes_per_second_ * kReductionFactor, kMinBytesPerSecond);
    bytes_per_second_ = std::min(bytes_per_second_, rate);
    reduction_time_ = end.report_time;
    congested_interval_count_ = 0;
  } else if (!is_congested) {
    const double exponent =
        convert_to_seconds(end.send_time - std::max(reduction_time_, end.send_time - kGrowthRampDuration));
    const double max_rate =
        std::max({bytes_per_second_, kInitialBytesPerSecond, kMaxHeadroom * delivered_bytes_per_second_});
    bytes_per_second_ = std::min(bytes_per_second_ * std::exp(exponent * report_seconds), max_rate);
  }
}

double RateController::get_bucket_capacity() const {
  return std::clamp(bytes_per_second_ * kBucketSeconds, kMinBucketBytes, kMaxBucketBytes);
}

void RateController::refill_tokens(Time now) {
  const double added_tokens = bytes_per_second_ * convert_to_seconds(now - refill_time_);
  tokens_ = std::min(tokens_ + added_tokens, get_bucket_capacity());
  refill_time_ = now;
}

void RateController::record_sent_bytes(size_t size) {
  tokens_ -= static_cast<double>(size);
  sent_bytes_ += size;
}

double RateController::get_token_threshold(Lane lane) const {
  // Indexed by lane, as fractions of the bucket's capacity.
  constexpr double kThresholds[kLaneCount] = {-1, 0, 0.5};
  return kThresholds[static_cast<size_t>(lane)] * get_bucket_capacity();
}

// A snapshot starts slowly and keeps about two round trips of data in flight, which bounds the queue that it
// builds at a slow link. The other lanes must absorb a step in load at once, so they have no window.
bool RateController::is_window_full(Lane lane) const {
  if (lane != Lane::kBulk) return false;
  const double window =
      2 * delivered_bytes_per_second_ * convert_to_seconds(min_round_trip_ + kBulkWindowSlack);
  return static_cast<double>(sent_bytes_ - reported_bytes_) > window + kMinBulkWindowBytes;
}

bool RateController::can_send(Lane lane) const {
  return tokens_ > get_token_threshold(lane) && !is_window_full(lane);
}

Time RateController::get_retry_time(Lane lane) const {
  if (is_window_full(lane)) return Time::max();
  const double target_tokens =
      get_token_threshold(lane) + std::min(get_bucket_capacity() / 4, kMaxRetryBytes);
  return refill_time_ + Duration(std::llround((target_tokens - tokens_) / bytes_per_second_ * 1e6));
}

}  // namespace tideline::net
