// Paces a backlog, such as a snapshot or a follower's catch-up, so that it uses only the capacity that other
// traffic leaves, and builds no standing queue on the path.
//
// It keeps the total send rate just below the path's capacity, which it measures with probes: 20 ms at twice
// the rate. A probe is much shorter than a round trip, so its queue is short however late the result arrives.
#pragma once

#include <optional>

#include "net/link/delivery_sample.h"
#include "net/link/random_loss_filter.h"

namespace tideline::net {

class BacklogPacer {
 public:
  void add_sample(const DeliverySample& sample);
  // Precedes each attempt to send a backlog. The path has recently carried `delivery_rate` bytes per second.
  void prepare_to_send(Time now, double delivery_rate);
  // Counts every datagram, whether or not it has bytes of a backlog.
  void record_sent_bytes(size_t size, Time now);
  void record_backlog_chunk(Time now) { last_chunk_time_ = now; }

  // Returns when the backlog may next send.
  Time get_send_time() const;
  // A probe needs frequent reports.
  bool is_probing(Time now) const { return probe_ && now < probe_->end_time; }
  // The path's delay varies regardless of the rate, so the pacer may underestimate its capacity.
  bool has_jitter() const;
  // The path has lately lost datagrams behind a standing queue.
  bool is_path_overflowing() const { return is_path_overflowing_; }

 private:
  struct Probe {
    Time start_time;
    Time end_time;
    std::optional<DeliverySample> first_sample;
    DeliverySample last_sample;
  };

  void add_probe_sample(const DeliverySample& sample);
  void finish_probe(const DeliveryInterval& interval, Time now);
  void add_delay_sample(const DeliverySample& sample);
  bool is_idle(Time now) const;
  void check_congestion(const DeliverySample& start, const DeliverySample& end);

  // The limit of all traffic together, in bytes per second.
  double rate_ = 0;
  // When the bytes sent so far will have left at rate_.
  std::chrono::steady_clock::time_point drain_time_;
  Time last_chunk_time_ = Time::min();
  Time last_attempt_time_ = Time::min();

  RandomLossFilter loss_filter_;
  std::optional<Probe> probe_;
  Time next_probe_time_;

  std::optional<DeliverySample> interval_start_;
  // The lowest one-way delay. It includes the offset between the two clocks, and wraps around.
  uint32_t base_delay_us_ = 0;
  // The lowest delay above base_delay_us_ in the current interval, and in the previous one.
  Duration queue_delay_ = Duration::max();
  Duration previous_queue_delay_{0};
  // The delay variation that did not depend on the rate. It decays.
  Duration jitter_{0};
  // The highest rate since the last change of base_delay_us_ and jitter_, which reductions are compared with.
  double reference_rate_ = 0;
  Time reduction_time_ = Time::min();
  bool is_path_overflowing_ = false;
};

}  // namespace tideline::net
