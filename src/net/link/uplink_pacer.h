// Paces the backlogs of all links of a node together. A BacklogPacer protects only its own link, but the
// links share the node's interface: several backlogs overflow that, and so delay the frames for all other
// peers.
//
// The evidence is the loss on the links without a backlog, above what they lose while no link has one.
#pragma once

#include <optional>

#include "net/link/delivery_sample.h"

namespace tideline::net {

class UplinkPacer {
 public:
  // A link passes the bytes of its backlog in parts of this size, so that the links take turns.
  static constexpr size_t kTurnBytes = 16 << 10;

  void record_live_bytes(size_t size) { live_bytes_ += static_cast<double>(size); }
  // Returns when the link that has sent them may continue with its backlog.
  Time record_backlog_bytes(size_t size, Time now);
  // Takes what a link without a backlog has sent and lost between two reports, the later for `send_time`.
  void record_delivery(double sent_bytes, double lost_bytes, Time send_time, Time now);

 private:
  void finish_interval(Time now);

  // In bytes per second. It is absent until backlogs have caused loss.
  std::optional<double> limit_;
  // When the backlogs' bytes will have left at limit_.
  std::chrono::steady_clock::time_point drain_time_;
  Time reduction_time_ = Time::min();
  Time last_backlog_time_ = Time::min();
  // The loss ratio that the backlogs do not cause.
  double base_loss_ratio_ = 0;

  // The rest describes the current interval.
  Time interval_start_;
  double backlog_bytes_ = 0;
  double live_bytes_ = 0;
  double reported_bytes_ = 0;
  double lost_bytes_ = 0;
};

}  // namespace tideline::net
