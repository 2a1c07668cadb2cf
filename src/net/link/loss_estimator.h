#pragma once

#include <array>
#include <cstdint>

#include "base/time.h"

namespace tideline::net {

// Estimates the probability that a datagram to the peer is lost, from the peer's reports.
class LossEstimator {
 public:
  // Both counts are totals of the session.
  void add_report(uint64_t datagram_count, uint64_t loss_count, Time now);
  void forget_losses();
  // Exactly zero if no loss was reported recently.
  double get_loss_probability() const;

 private:
  // Exponentially decaying counts.
  struct Window {
    double time_constant_seconds;
    double datagram_count = 0;
    double loss_count = 0;
  };

  // The short window detects the onset of loss, and the long window measures rare loss.
  std::array<Window, 2> windows_{{{0.5}, {10}}};
  uint64_t datagram_count_ = 0;
  uint64_t loss_count_ = 0;
  Time last_report_time_;
};

}  // namespace tideline::net
