// Tells random loss from congestion by its response to a lower rate: loss that outlasts a reduction below the
// delivery rate does not depend on the rate, so it is no reason for a further reduction.
#pragma once

#include <optional>

#include "net/link/delivery_sample.h"

namespace tideline::net {

class RandomLossFilter {
 public:
  void add_sample(const DeliverySample& sample);
  // From `now` on, the rate is too low to cause loss, or cannot be lowered further.
  void start_measurement(Time now);
  // Returns the interval between the samples as if the random loss had not occurred.
  DeliveryInterval filter_interval(const DeliverySample& start, const DeliverySample& end) const;

 private:
  double loss_probability_ = 0;
  // Time::max() unless a measurement is in progress.
  Time measurement_start_time_ = Time::max();
  std::optional<DeliverySample> window_start_;
};

}  // namespace tideline::net
