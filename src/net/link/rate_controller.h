// Congestion control for one peer. It limits the send rate with a token bucket, and lowers the rate while the
// peer receives persistently slower than this node sends, whether a queue grows or overflows. A step in
// delay and a brief outage do not lower it, and random loss does so only until it is measured. If the
// bottleneck was transient, as while the peer's machine stalled, the rate soon returns to what the path had
// carried.
#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "base/time.h"
#include "net/link/delivery_sample.h"
#include "net/link/random_loss_filter.h"
#include "ports/network.h"

namespace tideline::net {

class RateController {
 public:
  void add_sample(const DeliverySample& sample);
  void refill_tokens(Time now);
  void record_sent_bytes(size_t size);
  // The control lane may overdraw what the others leave, and those what the bulk lane leaves.
  bool can_send(Lane lane) const;
  // Returns when a lane that cannot send should try again.
  Time get_retry_time(Lane lane) const;

  uint64_t get_sent_bytes() const { return sent_bytes_; }
  // The last reported datagram was sent before the rate was lowered.
  bool is_reduction_pending() const { return reported_send_time_ < reduction_time_; }
  double get_rate_limit() const { return bytes_per_second_; }
  Duration get_round_trip() const { return round_trip_; }
  // The highest delivery rate of the recent intervals, in bytes per second.
  double get_peak_delivery_rate() const;

 private:
  static constexpr double kInitialBytesPerSecond = 64e6;

  void finish_interval(const DeliverySample& start, const DeliverySample& end);
  void reduce_rate(Duration queue_delay, Time now);
  void record_uncongested_interval(const DeliveryInterval& interval, Duration queue_delay, Time send_time);
  void increase_rate(Time send_time, double elapsed_seconds);
  double get_bucket_capacity() const;
  double get_token_threshold(Lane lane) const;

  double bytes_per_second_ = kInitialBytesPerSecond;
  double tokens_ = 0;
  Time refill_time_;
  uint64_t sent_bytes_ = 0;
  Time reported_send_time_;

  Duration round_trip_{0};
  Duration min_round_trip_{0};
  RandomLossFilter loss_filter_;
  std::optional<DeliverySample> interval_start_;
  // In bytes per second, the newest first.
  std::array<double, 6> delivery_rates_{};
  int congested_interval_count_ = 0;
  // Of the last congested interval.
  double congested_send_rate_ = 0;
  Time congestion_time_;
  Time reduction_time_ = Time::min();
  // The average delivery rate of the uncongested intervals.
  double steady_rate_ = 0;
  // The rate may grow quickly, to return to steady_rate_. It last did so at recovery_time_.
  bool is_recovering_ = false;
  Time recovery_time_ = Time::min();
};

}  // namespace tideline::net
