#include "protocol/commit/piece_throttle.h"

#include <algorithm>

namespace tideline {
namespace {

using Seconds = std::chrono::duration<double>;

// A burst or a pause passes without refusals: they begin only if this delay lasts for a whole interval.
constexpr Duration kOverloadDelay = std::chrono::milliseconds(40);
// Fewer pieces in an interval cannot be what delays the worker.
constexpr double kMinPieceCount = 300;
// A delay above the target is worked off within this time. With the longest round trips, a shorter one makes
// the queue oscillate.
constexpr Seconds kDrainTime{0.6};
constexpr double kMinRateFactor = 0.5;
// Per interval in which the worker had spare time.
constexpr double kCapacityGrowth = 1.03;

}  // namespace

void PieceThrottle::record_piece(ShardId shard, RefusedShare refused_share) {
  if (shard >= counts_.size()) counts_.resize(shard + 1);
  counts_[shard].received += 1;
  counts_[shard].offered +=
      refused_share == 0 ? 1
                         : double{kWholeShare} / (kWholeShare - std::min(refused_share, kMaxRefusedShare));
}

std::vector<ShardId> PieceThrottle::find_busiest_shards(PieceCounts& total) const {
  std::vector<ShardId> shards;
  if (counts_.empty()) return shards;
  const double max_count = std::ranges::max(counts_, {}, &PieceCounts::offered).offered;
  for (ShardId shard = 0; shard < counts_.size(); ++shard) {
    if (max_count == 0 || 2 * counts_[shard].offered < max_count) continue;
    shards.push_back(shard);
    total.received += counts_[shard].received;
    total.offered += counts_[shard].offered;
  }
  return shards;
}

PieceLimit PieceThrottle::finish_interval(Time now) {
  const Seconds interval = now - std::exchange(interval_start_, now);
  const Duration delay = min_delay_ == Duration::max() ? Duration(0) : min_delay_;
  const Seconds delay_growth = delay - std::exchange(previous_delay_, delay);
  min_delay_ = Duration::max();
  PieceCounts total;
  std::vector<ShardId> shards = find_busiest_shards(total);
  counts_.clear();
  if (interval <= Seconds(0)) return {};
  if (capacity_ == 0 && (delay < kOverloadDelay || total.received < kMinPieceCount)) return {};

  const double received_rate = total.received / interval.count();
  capacity_ = delay > kTargetDelay / 2 ? received_rate : std::max(received_rate, capacity_ * kCapacityGrowth);
  // While the queue grows, the pieces of an interval were sent within a shorter time.
  const Seconds sending_time = std::clamp(interval - delay_growth, interval / 4, 4 * interval);
  const double offered_rate = total.offered / sending_time.count();
  const double admitted_rate = capacity_ * std::max(kMinRateFactor, 1 - (delay - kTargetDelay) / kDrainTime);
  if (offered_rate <= admitted_rate) {
    capacity_ = 0;
    return {};
  }
  const auto refused_share = static_cast<RefusedShare>(kWholeShare * (1 - admitted_rate / offered_rate));
  return {std::min(refused_share, kMaxRefusedShare), std::move(shards)};
}

}  // namespace tideline
