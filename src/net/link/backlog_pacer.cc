#include "net/link/backlog_pacer.h"

#include <algorithm>
#include <utility>

namespace tideline::net {
namespace {

using namespace std::chrono_literals;

constexpr double kInitialBytesPerSecond = 1e6;
constexpr double kMinBytesPerSecond = 128e3;
// After this long without a backlog, the rate is measured again.
constexpr Duration kRateLifetime = 5s;
// The rate is this fraction of the measured capacity, so that the queue of a probe drains.
constexpr double kUtilization = 0.85;
// Below this ratio of delivered to sent bytes or rates, the path is saturated.
constexpr double kSaturatedDeliveryRatio = 0.9;

constexpr double kProbeGain = 2;
constexpr Duration kProbeDuration = 20ms;
constexpr Duration kMinProbeSpan = 5ms;
// A probe that changes the rate by less than this factor is followed by a pause of kProbePause.
constexpr double kStableRateFactor = 1.2;
constexpr Duration kProbePause = 500ms;
// A scheduling stall can spoil one probe, so it lowers the rate by this factor at most.
constexpr double kMaxProbeReduction = 0.85;

constexpr Duration kIntervalDuration = 50ms;
// The ordinary delay of a report, divided by this, is less than kIntervalDuration.
constexpr int kReportDelayDivisor = 3;
// More than the queue that one probe leaves.
constexpr Duration kMaxStandingQueueDelay = 15ms;
// Behind a queue this long, even slight loss is congestion.
constexpr Duration kFullQueueDelay = 50ms;
constexpr double kFullQueueDeliveryRatio = 0.98;
// A delay that outlasts a reduction to this fraction is no queue of this link, but jitter, a longer route or
// clock drift.
constexpr double kIneffectiveReduction = 0.5;
// Without a backlog, the base delay follows a longer delay by this much in each interval.
constexpr Duration kMaxIdleBaseDelayStep = 2ms;
constexpr Duration kMaxJitter = 150ms;
constexpr Duration kJitterLifetime = 20s;

constexpr Duration kBurstDuration = 2ms;
// However much else is sent, the backlog gets one datagram in this time, and repays at most kMaxDebt.
constexpr Duration kMaxChunkInterval = 10ms;
constexpr Duration kMaxDebt = 50ms;

}  // namespace

bool BacklogPacer::is_idle(Time now) const { return last_attempt_time_ < now - kRateLifetime; }

bool BacklogPacer::has_jitter() const { return jitter_ > kMaxStandingQueueDelay; }

void BacklogPacer::prepare_to_send(Time now, double delivery_rate) {
  if (is_idle(now)) {
    rate_ = reference_rate_ = std::max(kInitialBytesPerSecond, delivery_rate);
    probe_.reset();
  }
  last_attempt_time_ = now;
  if (probe_ || now < next_probe_time_) return;
  probe_ = Probe{now, now + kProbeDuration + jitter_};
  drain_time_ = now;
}

void BacklogPacer::record_sent_bytes(size_t size, Time now) {
  if (is_idle(now)) return;
  const double rate = is_probing(now) ? kProbeGain * rate_ : rate_;
  const std::chrono::nanoseconds duration(static_cast<int64_t>(static_cast<double>(size) / rate * 1e9));
  drain_time_ = std::min<decltype(drain_time_)>(
      std::max<decltype(drain_time_)>(drain_time_, now - kBurstDuration) + duration, now + kMaxDebt);
}

Time BacklogPacer::get_send_time() const {
  return std::min(std::chrono::ceil<Duration>(drain_time_), last_chunk_time_ + kMaxChunkInterval);
}

void BacklogPacer::add_sample(const DeliverySample& sample) {
  loss_filter_.add_sample(sample);
  add_delay_sample(sample);
  if (probe_ && sample.send_time >= probe_->start_time) add_probe_sample(sample);
}

void BacklogPacer::add_probe_sample(const DeliverySample& sample) {
  if (sample.send_time < probe_->end_time) {
    if (!probe_->first_sample) probe_->first_sample = sample;
    probe_->last_sample = sample;
    return;
  }
  if (probe_->first_sample)
    finish_probe(loss_filter_.filter_interval(*probe_->first_sample, probe_->last_sample),
                 sample.report_time);
  probe_.reset();
}

void BacklogPacer::finish_probe(const DeliveryInterval& interval, Time now) {
  if (interval.send_duration < kMinProbeSpan) return;
  const double send_rate = interval.get_send_rate();
  const double measured_rate = kUtilization * std::min(send_rate, interval.get_delivery_rate());
  // With jitter, slow delivery is no evidence of saturation.
  if (interval.get_delivery_rate() >= kSaturatedDeliveryRatio * send_rate || has_jitter()) {
    rate_ = std::max(rate_, measured_rate);
    return;
  }
  const bool is_stable = std::max(measured_rate, rate_) < kStableRateFactor * std::min(measured_rate, rate_);
  if (is_stable) next_probe_time_ = now + kProbePause;
  rate_ = std::max({measured_rate, kMaxProbeReduction * rate_, kMinBytesPerSecond});
}

void BacklogPacer::add_delay_sample(const DeliverySample& sample) {
  const uint32_t delay_us =
      sample.arrival_time_us - static_cast<uint32_t>(sample.send_time.time_since_epoch().count());
  if (!interval_start_ || static_cast<int32_t>(delay_us - base_delay_us_) < 0) base_delay_us_ = delay_us;
  queue_delay_ = std::min(queue_delay_, Duration(delay_us - base_delay_us_));
  if (interval_start_) {
    // A path that reorders yields few and noisy samples, and the lowest delay of more of them shows its
    // queue.
    const Duration interval_duration = std::max(kIntervalDuration, sample.report_delay / kReportDelayDivisor);
    if (sample.send_time - interval_start_->send_time < interval_duration) return;
    // Datagrams from before the last reduction do not show its effect.
    if (interval_start_->send_time >= reduction_time_) check_congestion(*interval_start_, sample);
  }
  interval_start_ = sample;
  previous_queue_delay_ = std::exchange(queue_delay_, Duration::max());
}

// Probes overestimate a bottleneck that several links share, or that passes short bursts.
void BacklogPacer::check_congestion(const DeliverySample& start, const DeliverySample& end) {
  const DeliveryInterval interval = loss_filter_.filter_interval(start, end);
  const bool has_loss = interval.received_bytes < kSaturatedDeliveryRatio * interval.sent_bytes;
  const bool has_queue = queue_delay_ > kMaxStandingQueueDelay + jitter_;
  jitter_ -= jitter_ * std::min(interval.send_duration, kJitterLifetime).count() / kJitterLifetime.count();
  const bool has_full_queue = queue_delay_ > kFullQueueDelay + jitter_ &&
                              interval.received_bytes < kFullQueueDeliveryRatio * interval.sent_bytes;
  is_path_overflowing_ = has_queue && (has_loss || has_full_queue || is_path_overflowing_);
  const bool is_draining = queue_delay_ < previous_queue_delay_ - kIntervalDuration / 10;
  if (is_idle(end.report_time)) {
    base_delay_us_ += static_cast<uint32_t>(std::min(queue_delay_, kMaxIdleBaseDelayStep).count());
    return;
  }
  if (has_queue) next_probe_time_ = std::max(next_probe_time_, end.report_time + 2 * kIntervalDuration);
  if (!has_loss && (!has_queue || is_draining)) return;

  reference_rate_ = std::max(reference_rate_, rate_);
  if (!has_loss && !has_full_queue &&
      (rate_ < kIneffectiveReduction * reference_rate_ || rate_ == kMinBytesPerSecond)) {
    base_delay_us_ += static_cast<uint32_t>(queue_delay_.count());
    jitter_ = std::min(queue_delay_ * 3 / 2, kMaxJitter);
    rate_ = reference_rate_ = std::max(rate_, interval.get_send_rate());
    return;
  }
  const double capacity = std::clamp(interval.get_delivery_rate(), rate_ * (has_loss ? 0.5 : 0.8), rate_);
  rate_ = std::max(kUtilization * capacity, kMinBytesPerSecond);
  reduction_time_ = end.report_time;
  if (rate_ <= std::max(interval.get_delivery_rate(), kMinBytesPerSecond))
    loss_filter_.start_measurement(end.report_time);
  probe_.reset();
  // The next probe waits until an interval has shown the effect.
  next_probe_time_ = end.report_time + (end.report_time - end.send_time) + 2 * kIntervalDuration;
}

}  // namespace tideline::net
