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
constexpr double kThinTrafficRatio = 0.25;
constexpr Duration kMaxBurstPause = 200ms;
constexpr Duration kMaxQueueDelay = 500ms;
constexpr Duration kBottleneckMemoryDuration = 5s;
constexpr Duration kLongQueueDelay = 50ms;
// After congestion, the rate is this fraction of the path's capacity, so that the queue drains.
constexpr double kReductionFactor = 0.8;
// The logarithm of the rate then follows a cubic curve, as the window of TCP CUBIC does: it is flat just
// below the capacity at kPlateauDelay, and reaches its highest slope at kGrowthRampDuration.
constexpr double kGrowthCoefficient = 0.18;
constexpr Duration kPlateauDelay = 1500ms;
constexpr Duration kGrowthRampDuration = 5500ms;
// Above the initial rate, the rate grows only up to this multiple of the delivery rate.
constexpr double kMaxHeadroom = 4;
// For this long after a reduction, that also holds below the initial rate, or each burst would overflow the
// path again.
constexpr Duration kCapacityLifetime = 30s;
constexpr Duration kSteadyRateTimeConstant = 2s;
// A bottleneck may be transient if it lowers the rate below this part of the steady rate.
constexpr double kTransientRateRatio = 0.7;
// The rate then doubles in each round trip, or in this time, up to this multiple of the steady rate. That
// leaves room to send what has waited.
constexpr Duration kMinRecoveryDoublingTime = 100ms;
constexpr double kRecoveryHeadroom = 2;
constexpr double kMinRecoveryDeliveryRatio = 0.98;

constexpr double kBucketSeconds = 0.004;
constexpr double kMinBucketBytes = 16 << 10;
constexpr double kMaxBucketBytes = 1 << 20;
constexpr double kMaxRetryBytes = 64 << 10;

}  // namespace

void RateController::add_sample(const DeliverySample& sample) {
  const Duration round_trip = std::max(sample.report_time - sample.send_time, Duration(1));
  round_trip_ = interval_start_ ? (7 * round_trip_ + round_trip) / 8 : round_trip;
  min_round_trip_ = interval_start_ ? std::min(min_round_trip_, round_trip) : round_trip;
  reported_send_time_ = sample.send_time;
  loss_filter_.add_sample(sample);
  if (interval_start_) {
    if (Duration(sample.arrival_time_us - interval_start_->arrival_time_us) < kMinIntervalDuration ||
        sample.sent_bytes - interval_start_->sent_bytes < kMinIntervalBytes) {
      return;
    }
    finish_interval(*interval_start_, sample);
  }
  interval_start_ = sample;
}

void RateController::finish_interval(const DeliverySample& start, const DeliverySample& end) {
  const DeliveryInterval interval = loss_filter_.filter_interval(start, end);
  std::shift_right(delivery_rates_.begin(), delivery_rates_.end(), 1);
  delivery_rates_[0] = interval.get_delivery_rate();
  // Datagrams from before the last reduction do not show its effect.
  if (start.send_time < reduction_time_) return;

  const Duration queue_delay = end.report_time - end.send_time - min_round_trip_;
  const bool is_delivery_slow = delivery_rates_[0] < kCongestedDeliveryRatio * interval.get_send_rate();
  // A busy processor also delivers slowly for a while, but it loses nothing and catches up by itself.
  const bool follows_congestion =
      congested_interval_count_ > 0 && end.report_time < congestion_time_ + 2 * round_trip_ + kMaxBurstPause;
  const bool has_bottleneck =
      follows_congestion || interval.received_bytes < kCongestedDeliveryRatio * interval.sent_bytes ||
      queue_delay > kMaxQueueDelay || end.report_time < reduction_time_ + kBottleneckMemoryDuration;
  if (!is_delivery_slow || !has_bottleneck) {
    // A burst that overflows the path is retransmitted as a burst a round trip later. The thin traffic in
    // between does not show that the path carries it.
    if (follows_congestion && interval.get_send_rate() < kThinTrafficRatio * congested_send_rate_) return;
    congested_interval_count_ = 0;
    record_uncongested_interval(interval, queue_delay, end.send_time);
    increase_rate(end.send_time, convert_to_seconds(interval.arrival_duration));
    return;
  }
  congested_send_rate_ = interval.get_send_rate();
  congestion_time_ = end.report_time;
  if (++congested_interval_count_ == kCongestedIntervalLimit) {
    congested_interval_count_ = 0;
    reduce_rate(queue_delay, end.report_time);
  }
}

double RateController::get_peak_delivery_rate() const { return std::ranges::max(delivery_rates_); }

void RateController::reduce_rate(Duration queue_delay, Time now) {
  const double min_rate = queue_delay > kLongQueueDelay ? kLongQueueMinBytesPerSecond : kMinBytesPerSecond;
  const double capacity = std::min(bytes_per_second_, get_peak_delivery_rate());
  bytes_per_second_ = std::min(bytes_per_second_, std::max(capacity * kReductionFactor, min_rate));
  reduction_time_ = now;
  // A bottleneck that a recovery meets again is a lasting one.
  is_recovering_ = bytes_per_second_ < kTransientRateRatio * steady_rate_ &&
                   recovery_time_ < now - kBottleneckMemoryDuration;
  if (bytes_per_second_ <= std::max(delivery_rates_[0], min_rate)) loss_filter_.start_measurement(now);
}

void RateController::record_uncongested_interval(const DeliveryInterval& interval, Duration queue_delay,
                                                 Time send_time) {
  const double seconds = convert_to_seconds(interval.arrival_duration);
  if (bytes_per_second_ >= kRecoveryHeadroom * steady_rate_) is_recovering_ = false;
  if (!is_recovering_) {
    steady_rate_ += (delivery_rates_[0] - steady_rate_) *
                    std::min(seconds / convert_to_seconds(kSteadyRateTimeConstant), 1.0);
  } else if (queue_delay < kLongQueueDelay &&
             interval.received_bytes >= kMinRecoveryDeliveryRatio * interval.sent_bytes) {
    const double doubling_seconds = convert_to_seconds(std::max(min_round_trip_, kMinRecoveryDoublingTime));
    bytes_per_second_ *= std::exp2(std::min(seconds / doubling_seconds, 1.0));
    recovery_time_ = send_time;
  }
}

void RateController::increase_rate(Time send_time, double elapsed_seconds) {
  const Time plateau_time = std::max(reduction_time_, send_time - kGrowthRampDuration) + kPlateauDelay;
  const double exponent = kGrowthCoefficient * std::pow(convert_to_seconds(send_time - plateau_time), 2);
  const double idle_rate = send_time < reduction_time_ + kCapacityLifetime ? 0 : kInitialBytesPerSecond;
  const double max_rate = std::max({bytes_per_second_, idle_rate, kMaxHeadroom * delivery_rates_[0]});
  bytes_per_second_ = std::min(bytes_per_second_ * std::exp(exponent * elapsed_seconds), max_rate);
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
  constexpr double kThresholds[kLaneCount] = {-1, 0, 0, 0, 0.5};
  return kThresholds[static_cast<size_t>(lane)] * get_bucket_capacity();
}

bool RateController::can_send(Lane lane) const { return tokens_ > get_token_threshold(lane); }

Time RateController::get_retry_time(Lane lane) const {
  const double target_tokens =
      get_token_threshold(lane) + std::min(get_bucket_capacity() / 4, kMaxRetryBytes);
  return refill_time_ + Duration(std::llround((target_tokens - tokens_) / bytes_per_second_ * 1e6));
}

}  // namespace tideline::net
