#include "protocol/snapshot/resolved_clock.h"

#include <algorithm>

#include "base/check.h"

namespace tideline {
namespace {

constexpr size_t kMinRebuildCount = 256;

bool writes_item(const Effect& effect) {
  return effect.kind == EffectKind::kPut || effect.kind == EffectKind::kAdd ||
         effect.kind == EffectKind::kStampedPut;
}

}  // namespace

uint64_t ResolvedClock::compute_partition_clock(uint64_t partition_hash) {
  const Bound* bound = find_lowest_bound(partition_hash);
  return bound == nullptr ? state_.get_clock() : std::min(state_.get_clock(), bound->clock);
}

bool ResolvedClock::has_resolved(uint64_t partition_hash, uint64_t clock, RecordId next_record_id) {
  if (state_.get_clock() < clock) return false;
  // No record below next_record_id has a bound above `clock`, so if one is open, it is the lowest.
  const Bound* bound = find_lowest_bound(partition_hash);
  return bound == nullptr || (bound->clock >= clock && bound->record >= next_record_id);
}

const ResolvedClock::Bound* ResolvedClock::find_lowest_bound(uint64_t partition_hash) {
  if (next_unindexed_id_ != state_.get_next_record_id()) index_new_records();
  const auto entry = bounds_.find(partition_hash);
  if (entry == bounds_.end()) return nullptr;
  auto& heap = entry->second;
  for (; !heap.empty() && !state_.is_open(heap.front().record); heap.pop_back())
    std::pop_heap(heap.begin(), heap.end());
  return heap.empty() ? nullptr : &heap.front();
}

void ResolvedClock::index_new_records() {
  // Starting over drops the bounds of partitions that nobody reads, at a constant cost per added bound.
  const bool rebuilds = added_count_ > 8 * rebuilt_count_ + kMinRebuildCount;
  if (rebuilds) {
    bounds_.clear();
    added_count_ = next_unindexed_id_ = 0;
  }
  state_.visit_pending_writes(next_unindexed_id_, [&](const PendingWrites& writes) {
    std::optional<uint64_t> indexed_hash;
    TIDELINE_CHECK(visit_effects(writes.effects, [&](const Effect& effect, uint64_t partition_hash) {
      if (!writes_item(effect) || std::exchange(indexed_hash, partition_hash) == partition_hash) return;
      auto& heap = bounds_[partition_hash];
      heap.push_back({writes.preceding_clock, writes.record});
      std::push_heap(heap.begin(), heap.end());
      ++added_count_;
    }));
  });
  next_unindexed_id_ = state_.get_next_record_id();
  if (rebuilds) rebuilt_count_ = added_count_;
}

uint64_t ResolvedClock::compute_shard_clock() const {
  uint64_t clock = state_.get_clock();
  state_.visit_pending_writes(
      0, [&](const PendingWrites& writes) { clock = std::min(clock, writes.preceding_clock); });
  return clock;
}

}  // namespace tideline
