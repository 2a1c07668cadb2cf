#include "protocol/snapshot/age_tracker.h"

#include <algorithm>

namespace tideline {
namespace {

// Dropping a proof or a bound is safe, because a newer one implies it.
constexpr size_t kMaxProofCount = 32;
constexpr size_t kBoundsPerThinning = 16;
// Thinning leaves no gap between two bounds that exceeds their age divided by this.
constexpr int kMinAgePerGap = 8;

}  // namespace

void AgeTracker::add_proof(Duration time, EpochIndex last_index, uint64_t min_clock) {
  if (time <= (proofs_.empty() ? get_newest_time() : proofs_.back().time)) return;
  // A higher index was that of a replaced leader, and the log may never reach it.
  while (!proofs_.empty() && (proofs_.back().last_index > last_index || proofs_.size() == kMaxProofCount))
    proofs_.pop_back();
  proofs_.push_back({time, last_index, min_clock});
}

void AgeTracker::advance_bounds(EpochIndex applied_index, const LogState& state,
                                RecordId lowest_committed_prepare) {
  // A transaction can be confirmed while only its prepare is in this log. Its stamp arrives with the
  // decision.
  for (auto bound = bounds_.rbegin();
       bound != bounds_.rend() && bound->next_record_id > lowest_committed_prepare; ++bound) {
    bound->clock = std::max(bound->clock, state.get_clock());
    bound->shared_clock = std::max(bound->shared_clock, bound->clock);
  }
  auto proof = proofs_.begin();
  for (; proof != proofs_.end() && proof->last_index <= applied_index; ++proof) {
    const uint64_t clock = std::max(state.get_clock(), uint64_t{1});
    add_bound({proof->time, clock, state.get_next_record_id(), std::max(clock, proof->min_clock)});
  }
  proofs_.erase(proofs_.begin(), proof);
}

void AgeTracker::add_bound(const AgeBound& bound) {
  // A higher clock is a min_clock that the shard may never reach.
  for (auto older = bounds_.rbegin(); older != bounds_.rend() && older->shared_clock > bound.shared_clock;
       ++older)
    older->shared_clock = bound.shared_clock;
  bounds_.push_back(bound);
  if (bounds_.size() >= thinned_count_ + kBoundsPerThinning) thin_bounds();
}

void AgeTracker::thin_bounds() {
  size_t kept_count = 1;
  for (size_t index = 1; index + 1 < bounds_.size(); ++index) {
    const Duration next_time = bounds_[index + 1].time;
    if ((next_time - bounds_[kept_count - 1].time) * kMinAgePerGap > get_newest_time() - next_time)
      bounds_[kept_count++] = bounds_[index];
  }
  bounds_[kept_count++] = bounds_.back();
  bounds_.resize(kept_count);
  thinned_count_ = kept_count;
}

const AgeBound* AgeTracker::find_bound(Duration min_time) const {
  const auto bound = std::ranges::lower_bound(bounds_, min_time, {}, &AgeBound::time);
  return bound == bounds_.end() ? nullptr : &*bound;
}

}  // namespace tideline
