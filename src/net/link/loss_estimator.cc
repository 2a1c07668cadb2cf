#include "net/link/loss_estimator.h"

#include <algorithm>
#include <cmath>

namespace tideline::net {
namespace {

// One loss decays to this count in three time constants.
constexpr double kMinLossCount = 0.05;
// Keeps one loss among few datagrams from implying a high probability.
constexpr double kMinDatagramCount = 200;
// Higher loss suggests congestion, which more parity would worsen.
constexpr double kMaxLossProbability = 0.03;

}  // namespace

void LossEstimator::add_report(uint64_t datagram_count, uint64_t loss_count, Time now) {
  if (datagram_count < datagram_count_ || loss_count < loss_count_) return;
  const double elapsed_seconds = std::chrono::duration<double>(now - last_report_time_).count();
  for (Window& window : windows_) {
    const double decay = std::exp(-elapsed_seconds / window.time_constant_seconds);
    window.datagram_count =
        window.datagram_count * decay + static_cast<double>(datagram_count - datagram_count_);
    window.loss_count = window.loss_count * decay + static_cast<double>(loss_count - loss_count_);
  }
  datagram_count_ = datagram_count;
  loss_count_ = loss_count;
  last_report_time_ = now;
}

void LossEstimator::forget_losses() {
  for (Window& window : windows_) window = {window.time_constant_seconds};
}

double LossEstimator::get_loss_probability() const {
  double probability = 0;
  for (const Window& window : windows_) {
    if (window.loss_count < kMinLossCount) continue;
    probability =
        std::max(probability, window.loss_count / std::max(window.datagram_count, kMinDatagramCount));
  }
  return std::min(probability, kMaxLossProbability);
}

}  // namespace tideline::net
