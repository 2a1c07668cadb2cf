#include "net/link/random_loss_filter.h"

#include <algorithm>
#include <cmath>

#include "net/link/wire.h"

namespace tideline::net {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kMeasurementBytes = 128 * kBaseDatagramBytes;
// Between measurements, the estimate can only fall, since a rise may be congestion. Its windows are longer,
// so that the lowest of many is still close to the true probability.
constexpr uint64_t kMinWindowBytes = 512 * kBaseDatagramBytes;
constexpr Duration kMinWindowDuration = 500ms;
// Higher loss is an outage or an overflow.
constexpr double kMaxLossProbability = 0.6;
// An interval may lose this many standard deviations more than the expected bytes.
constexpr double kToleratedDeviationCount = 2;

// Returns the standard deviation of the lost bytes among `sent_bytes`.
double compute_loss_deviation(double sent_bytes, double loss_probability) {
  return std::sqrt(sent_bytes * kBaseDatagramBytes * loss_probability * (1 - loss_probability));
}

}  // namespace

void RandomLossFilter::start_measurement(Time now) {
  if (measurement_start_time_ != Time::max()) return;
  measurement_start_time_ = now;
  window_start_.reset();
}

void RandomLossFilter::add_sample(const DeliverySample& sample) {
  const bool is_measuring = measurement_start_time_ != Time::max();
  if (is_measuring && sample.send_time < measurement_start_time_) return;
  if (window_start_) {
    if (sample.sent_bytes - window_start_->sent_bytes < (is_measuring ? kMeasurementBytes : kMinWindowBytes))
      return;
    const DeliveryInterval window(*window_start_, sample);
    if (!is_measuring && window.send_duration < kMinWindowDuration) return;
    const double loss = std::max(1 - window.received_bytes / window.sent_bytes, 0.0);
    const double upper_bound = loss + compute_loss_deviation(window.sent_bytes, loss) / window.sent_bytes;
    if (!is_measuring) {
      loss_probability_ = std::min(loss_probability_, upper_bound);
    } else if (loss <= kMaxLossProbability) {
      loss_probability_ = loss;
    }
    measurement_start_time_ = Time::max();
  }
  window_start_ = sample;
}

DeliveryInterval RandomLossFilter::filter_interval(const DeliverySample& start,
                                                   const DeliverySample& end) const {
  DeliveryInterval interval(start, end);
  const double tolerated_bytes =
      kToleratedDeviationCount * compute_loss_deviation(interval.sent_bytes, loss_probability_);
  interval.received_bytes =
      std::min((interval.received_bytes + tolerated_bytes) / (1 - loss_probability_), interval.sent_bytes);
  return interval;
}

}  // namespace tideline::net
